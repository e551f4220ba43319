package io.stretchlog.kafka;

import io.stretchlog.kafka.pinning.BrokerPins;
import io.stretchlog.kafka.pinning.PinExchange;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** The pins that a test sets. It starts disabled, as below feature level 2. Used on the loop. */
final class FakePinExchange implements PinExchange {
  private final Map<Integer, BrokerPins> pinsByNodeId = new ConcurrentSkipListMap<>();
  final List<Long> announcedKeys = new ArrayList<>();
  final List<Runnable> heldTasks = new ArrayList<>();
  volatile boolean isEnabled;
  boolean holdsTasks;
  PinUpdate.Mode publishedMode = PinUpdate.Mode.SERVING;

  @Override
  public boolean isEnabled() {
    return isEnabled;
  }

  @Override
  public void announceKey(long clientKey, Runnable task) {
    announcedKeys.add(clientKey);
    if (holdsTasks) {
      heldTasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public void withdrawKey(long clientKey) {
    announcedKeys.remove(clientKey);
  }

  @Override
  public void publishMode(PinUpdate.Mode mode, boolean renewsLease) {
    publishedMode = mode;
  }

  @Override
  public Map<Integer, BrokerPins> getPinsByNodeId() {
    return pinsByNodeId;
  }
}
