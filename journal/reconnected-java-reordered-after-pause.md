# An idle Java producer is reordered after two brokers' pause

Script: `reconnected-java-reordered-after-pause`. Found by an independent model tester of [the fix for one broker's pause](idle-java-reordered-after-pause.md). Open; no fix was built, for lack of time.

- **Shows as:** both brokers of a region pause for 1.5 s and resume 0.4 s apart. Ten seconds later, 31 of 60 producers without idempotence were reordered. With 0 or 1 s between the resumes, none was.
- **Probable cause, not traced:** the client connects to the second broker while that is still paused. The broker half-closes its abandoned connections once, before this one has sent a request, and so closes it only at its first write.
- **Left to try:** half-closing such a connection as soon as it has identified itself.
