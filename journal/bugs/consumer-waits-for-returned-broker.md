# A Java consumer waits for a broker that returns after a power loss

Open. `DegradationTest#knownIssueStillMissesItsBound` shows it, in three of eight seeds, with 9.0 to 9.7 s.

**Trace of seed 18.** The consumer moves to the substitutes, but its Fetch at the dead broker stays outstanding. The broker returns after 20 s, and the substitutes redirect the consumer. Deliveries resume 30.1 s after the power loss, which is its `request.timeout.ms`. The client sends one Fetch per broker at a time, so nothing makes the new process reset that connection.

**Not tried.** Keeping consumers at the substitutes until 30 s after a silent failure. All of the region's brokers would have to agree on that, also the returned one, which does not know when it failed.
