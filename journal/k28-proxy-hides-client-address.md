# ACL host rules see the proxy's address

Script `k28-proxy-hides-client-address`, part of K28, which a model's review took from the documented limits. Open; nothing was built.

- **Shows as:** an ACL that denies a client's address does not apply behind HAProxy.
- **Cause:** a broker takes the host from its socket, whose peer is the proxy.
- **Why it stays:** the client's address reaches a broker only through the PROXY protocol, with a list of the proxies that may use it. That is a new feature, which a release of fixes omits.
