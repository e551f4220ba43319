# Security defaults

## Problem

Under defaults the admin token crossed the network in plain HTTP, the Kubernetes operator mounted the
full admin token, and the webhook answered anyone. Existing installations had to keep working.

## Admin TLS

Flipping the default would cut every existing supervisor, operator and script off from its controller at
the first restart. Changing only the example files would leave a hand-written configuration unsafe. So `init`
records `initial_release` in the identity, and the default follows from that.

Changing the setting was a deadlock: the scheduler read the new value, could not reach the old controller
process, and so got no permit to restart it. Serving both protocols on one port needs protocol detection,
which the JDK's server lacks, and a client that falls back to HTTP can be downgraded. Instead the scheduler
uses the scheme of the process that runs: the operator reads it from the pod, and the supervisor records it
when it starts the controller.

## The operator's token

An init container could derive the scheduler token with no step for users, but the pod would still mount the
admin token. Helm has no HMAC function. So it is a Secret of its own, and the chart keeps the old mount
only in an upgrade that finds no such Secret. The operator can create pods, so this protects against a leaked
file, not against code that runs in the operator.

## The webhook

Client certificates for webhooks need a flag of the API server, which managed clusters do not offer. A
NetworkPolicy needs the API server's addresses and a network plugin that enforces it. A token in the URL path
works everywhere. Its weakness is that the API server prints the URL when a call fails, to a caller that was
already authorized to stop the pod.

## Uninstallation

A webhook on the region's resource would not do: the operator and the webhook are deleted by the same
command. A `pre-delete` hook runs before any deletion, and `--no-hooks` is Helm's own override.
The extended tests found its cost: Helm marks the release `uninstalling` before the hook runs, and then
refuses upgrades. A rollback to the current revision clears that.

## PLAIN and OAUTHBEARER

PLAIN reuses the SCRAM credentials, so there is one user store and no stored password. That costs thousands of
hash iterations for each attempt by an unauthenticated client, so it runs on its own thread with a bounded
queue. Kafka's JWT validator fetches its keys when it is configured; doing that at start-up would make a
broker's restart depend on the identity provider, so the first client triggers it.
