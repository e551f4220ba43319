# The chart gave HAProxy's configuration command routes that it refused

Script: `chart-routes-refused-by-config-image`. Found by an independent model tester, as a regression of [the late close for every library](early-proxy-close-duplicates-records.md).

**Cause.** The chart guesses from a tag whether the command supports `pinned=`. Once 0.3.1 required that option, both wrong guesses stopped the new HAProxy pods: 0.3.0 named by its digest, and 0.3.1 tagged `0.0.0-COMMIT`.

**Fix.** A version below 0.1.0 counts as unknown. An unknown `image` is the chart's own release. An unknown `loadBalancer.configImage` can be either, so Helm refuses it and changes nothing. The tester's script now accepts that refusal.

**Test.** `KubernetesIT.chartRefusesAConfigImageOfAnUnknownRelease`.
