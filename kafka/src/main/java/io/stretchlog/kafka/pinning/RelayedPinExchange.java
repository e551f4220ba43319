package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.loop.CoreLink;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import java.util.Map;

/** The core loop's {@code exchange}, for the client loop of {@code link}. */
public record RelayedPinExchange(CoreLink link, PinExchange exchange) implements PinExchange {
  @Override
  public boolean isEnabled() {
    return exchange.isEnabled();
  }

  @Override
  public void announceKey(long clientKey, Runnable task) {
    link.callOnCore(onAnnounced -> exchange.announceKey(clientKey, onAnnounced), task);
  }

  @Override
  public void withdrawKey(long clientKey) {
    link.runOnCore(() -> exchange.withdrawKey(clientKey));
  }

  @Override
  public void publishMode(PinUpdate.Mode mode, boolean renewsLease) {
    link.runOnCore(() -> exchange.publishMode(mode, renewsLease));
  }

  @Override
  public Map<Integer, BrokerPins> getPinsByNodeId() {
    return exchange.getPinsByNodeId();
  }
}
