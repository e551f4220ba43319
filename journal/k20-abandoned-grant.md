# A grant whose requester died blocks the other regions

K20, known from the documents. It is not fixed; this is the argument that it cannot be without weakening the gate.

A requester that has read a grant may send SIGTERM at any later time. One that has confirmed it may send SIGKILL. The controller receives the same messages from a requester that has died as from one that is paused, so any expiry also ends the permit of a live requester. Another region then gets a permit, the first requester resumes, and two regions stop together.

The process cannot close that gap either. It never sees SIGKILL, and after a withdrawal it cannot tell a late SIGTERM from an ordinary one without a permit, which it must obey.

What can be decided does end by itself: a request or grant that nobody has read, a withdrawn restart of a dead node, and the grant of a broker that holds no replica. Every other state has a command in the runbook. `GateTest#permitOfAVanishedHolderNeverExpires` and `system-tests/known-issues/k20-abandoned-grant-blocks-regions.py` show the behaviour.
