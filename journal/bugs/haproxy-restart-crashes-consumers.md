# Behind HAProxy, a broker's restart made Java consumers' poll throw

Script: `haproxy-restart-crashes-consumers`. Found by an independent model tester of histories.

## How it showed

`poll` threw `IllegalStateException` in 5 of 24 Java 4.4 consumers when a broker was killed.

## Cause

HAProxy passed their connections to another broker, which answered the unexpected node id with `REBOOTSTRAP_REQUIRED`. That is the client's race of [K14](k14-rebootstrap-drops-batches.md).

## Fix

ApiVersions refuses only another cluster id. That alone would leave a client on the wrong broker for good if an address is reused, because it never replaces an open connection. So `WrongNodeConnections` closes such a connection after a Metadata request, once the expected broker is a gateway.

## Tests and cost

`NodeCheckTest.connectionForAnotherBrokerIsServedUntilThatBrokerIsAGateway`. In the script, 0 of 24 consumers throw in 4 restarts. A client at a reused address needs a refusal and a refresh to find out.
