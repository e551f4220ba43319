# CreateTopics reported other settings than the topic got

Script: `create-topics-reports-wrong-settings`. Found by an independent model tester.

- **Showed as:** with a live default of one hour, the response said seven days. A dry run with the default partition count answered -1, on which the Java client throws.
- **Cause:** the broker described the request over the built-in defaults, while the controller adds the live ones.
- **Fix:** the response describes the created topic. A dry run resolves both defaults as the controller does.
- **Test:** `AdminTest.validatedTopicIsDescribedWithTheClustersDefaults`.
