package io.stretchlog.replication.link;

import io.stretchlog.transport.ChunkedMessage;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.Payload;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The core loop's side of a {@link GroupLinks.LargeMessage}, whose methods run on its owner. */
record ChunkedPeerMessage(
    LoopBridge bridge,
    GroupLinks.LargeMessage message,
    long getEstimatedBytes,
    Function<PeerMessage, Payload> encoder)
    implements ChunkedMessage {
  @Override
  public void createPayload(Consumer<@Nullable Payload> callback) {
    bridge.<@Nullable PeerMessage>callOnOwner(
        onCreated -> onCreated.accept(message.createMessage()),
        created -> callback.accept(created == null ? null : encoder.apply(created)));
  }

  @Override
  public void onDelivered() {
    bridge.runOnOwner(message::onDelivered);
  }
}
