# An idle Java producer was reordered after two brokers' pause

Script: `reconnected-java-reordered-after-pause`. Found by an independent model tester of [the fix for one broker's pause](idle-java-reordered-after-pause.md).

- **Showed as:** both brokers of a region pause for 1.5 s and resume 0.4 s apart. Ten seconds later, 31 of 60 producers without idempotence were reordered. With 0 or 1 s between the resumes, none was.
- **Cause:** the client connected to the second broker while that was paused. A connection counted as abandoned by the time of its TCP handshake, and this one had not named its client when the broker disconnected the Java producers. So it was closed at its first write, with a pipeline in flight.
- **Fix:** the rule must discard only requests that can predate the pause. Java and librdkafka send nothing before they have the response to ApiVersions. If that response follows the pause, so does every request, and the connection is served. This also covers a connection that is opened within 100 ms after the pause.
- **Rejected by reasoning:** half-closing the connection once it has identified itself. A client that has connected in order to write sends its pipeline at that moment.
- **Tests:** `ClientFailoverTest.connectionThatCompletesItsHandshakeAfterTheAbsenceIsServed` fails without the fix. The script reordered 33 pairs of producer and partition on 0.2.1, and none with the fix (one run each).
- **Later:** [pins](../paused-broker-duplicates-records.md) cover the batches that are in flight during the pause.
