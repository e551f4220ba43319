# ACL host rules behind a proxy

Script `k28-proxy-hides-client-address`. An ACL that denied a client's address did not apply behind HAProxy, because the broker took the host from its socket.

**Invariant:** a client's address comes from its socket, or from a header that only a configured proxy can have written.

Only the last option was built; the others were rejected by argument.

| Option | Result |
| --- | --- |
| An optional header on `client_port`, from listed sources | While the proxy does not send one, a client can send its own through it. |
| A required header on `client_port`, from listed sources | A broker and its proxies must change at the same instant, or the broker refuses all their clients while its health check passes. On Kubernetes the proxies share their address range with direct clients. |
| A secret in a header field | It crosses the network in plain text, before TLS, and cloud load balancers cannot send it. |
| **A second port that requires the header** | Brokers change first, and proxies afterwards. A firewall or NetworkPolicy can reserve the port. |

The port's connections count against `kafka.max_connections` before their header arrives. The chart's NetworkPolicy has not run under a network plugin.
