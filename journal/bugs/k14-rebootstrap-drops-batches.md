# REBOOTSTRAP_REQUIRED in ApiVersions made a Java producer drop its batches

Script: `k14-rebootstrap-drops-batches`. Found by an independent model tester of producers.

## How it showed

If the silent broker resumed as it was abandoned, 3 to 5 of 8 producers waited 120 s and failed 20 to 38 sends each.

## Cause

The client handles that error while it iterates over a poll's responses. It closes the listed connections, throws at a response from one of them, and never completes the cancelled batches.

## Fix

The error is sent in Metadata, which the client handles after the iteration. That request must arrive while the silent broker is listed, so `ProducerRebootstrap` first makes the client open an idle connection under a temporary id. The client prefers it to a connection with requests.

If the silent connection is idle too, it can get the request. `MisroutedMetadataRecovery` counts that from correlation ids, and only then uses the old error: no batch is in flight there.

## Rejected

These were compared by reasoning.

- Taking the last request on the producer's original connection. Processes of one host share an address and a default client id, so one would get another's error without having a bootstrap connection. That connection would also close, with its withheld offsets.
- A resumed broker drops its pending responses. The race remains when a network heals.

## Tests and cost

`ProducerRebootstrapTest.losesNoBatchIfTheAbandonedBrokerRespondsInEveryPoll`. In the script no send fails, and the longest wait is 4.8 s, of which the client is paused for 3.

The rebootstrap takes one more connection and two more Metadata requests. With TLS and SASL on a busy machine, writes waited [2.6 to 3.9 s](k13-open-bootstrap-connection.md).
