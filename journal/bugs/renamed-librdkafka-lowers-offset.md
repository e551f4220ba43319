# A renamed librdkafka's resent commit lowered an offset

Script: `renamed-librdkafka-lowers-offset`. Found by an independent model tester of the fix for renamed producers.

- **Showed as:** with `client.software.name=scan-service`, a broker's crash lowered committed offsets up to 7 times in a run.
- **Cause:** only the produce path allowed for a renamed librdkafka.
- **Fix:** the rules for resent commits apply to every software name that is not known to be another library's. Clients without a name are left out, so that kafka-python's seeks are unchanged; that includes librdkafka before 1.4.
- **Test:** the `scan-service` case of `CommitOrderTest.librdkafkaResendOnANewConnectionIsRefusedAndALaterSeekIsNot`.
- **Cost:** an unknown library's lower commit can fail for 5 s after an error or a reconnection.
