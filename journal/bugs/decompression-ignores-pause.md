# A paused link still expanded every frame that it had read

A lead of an independent model tester, from reading. Reproduced on loopback sockets: 34 and 50 frames of 1 MiB were delivered after the pause.

- **Cause:** a pause stopped only later reads of the socket. One read of compressed frames can expand to far more than the limit of the loops' inboxes.
- **Fix:** Netty's `FlowControlHandler` holds the frames before the decompressor, and the next frame applies a pause.
- **Test:** `NettyTransportTest.pauseAlsoHoldsTheCompressedFramesThatHaveBeenRead`.
- **Cost:** one queue operation per frame; not measured.
