# The webhook's token is in its URL

Script: `k28-webhook-token-in-url`. It is open.

A failed webhook call prints its URL to the user, who was already authorized to stop that pod. The token lets its holder submit reviews, and so restart the region's nodes under permits.

A webhook's `clientConfig` has only an address, a path and a CA bundle, and the error prints the first two. A client certificate or bearer token needs the API server's `--admission-control-config-file`, which a chart cannot set. Dropping the token would let every pod that reaches the Service do what only its holder can do now. No change was attempted.
