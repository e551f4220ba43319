# A restarted broker that was judged degraded skipped its client ramp

Script `degraded-broker-skips-client-ramp`, found by an independent model tester of limits.

- **Showed as:** the broker's partitions in Metadata went 0, 10, 0 and then 80 of 80. In a rolling restart with one core per broker, writes waited 5.5 s.
- **Cause:** `ClientRamp` took a share whenever ReadIndex was prompt. A degraded broker has no clients, so it was prompt, and the verdict outlasted the ramp.
- **Fix:** a degraded broker returns to its first share, and takes the second one a step after the verdict has ended, within the limit on postponements. Its permit already waited for the last share, so the gate is unchanged.
- **Tests:** `ClientRampTest.brokerThatIsJudgedDegradedStartsOverAfterTheVerdict`, and the script. `overloadedBrokerTakesItsNextShareOnceItHasRecovered` expected a constant share count of a broker that is in fact degraded. It now checks after every simulated step that no third share is taken.
- **Cost:** a verdict during the ramp lengthens that restart by at least 5 s. [Pauses before the ramp](../cold-start.md#verdicts-on-the-start-itself) therefore no longer count.
- **Remains:** a broker whose verdict begins after its last share, or outlasts the limit of 48 steps, gets all its clients back at once. A ramp after every verdict would also take the clients from brokers that [must keep them](../health-at-scale.md), and was not built.
