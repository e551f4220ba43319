# The verification's remedy for deleted records named no offset

Script: `verify-names-no-offset-to-delete`. An independent model tester found it in [the fix for foreign records](migration-verify-accepts-foreign-records.md).

- **Showed as:** Kafka had deleted records that the copy still had. The blocker said to "do the same", and Kafka's log start removed 230 retained records from the copy, whose offsets differ.
- **Cause:** it named only the first extra record.
- **Fix:** if Kafka has deleted records and the extra one precedes the copy of Kafka's first, the blocker names that copy's offset. Otherwise it advises no deletion.
- **Test:** `MigrationTest.verifyRemedyForRecordsThatKafkaHasDeleted` follows the advice.
