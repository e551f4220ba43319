package io.stretchlog.kafka.loop;

import io.stretchlog.health.HealthView;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataListener;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the core loop's changes of metadata and health on a client loop, in order. The core loop
 * never waits for that: the client loop pulls the pending changes whenever it has read a request.
 * See docs/threading.md.
 */
public final class ClusterMirror implements ClusterState, MetadataSource {
  private final EventLoop loop;
  private final MetadataSource source;
  private final HealthMirror health;
  private final Queue<Runnable> pendingChanges = new ConcurrentLinkedQueue<>();
  private final List<MetadataListener> listeners = new ArrayList<>();
  private final List<Runnable> leaseListeners = new ArrayList<>();
  private MetadataImage image;

  /** Whether the lease was held when {@link #image} was last brought up to date. */
  private boolean isLeaseConfirmed;

  private boolean isCatchingUp;

  /** Call it on the core loop, before {@code loop} runs a task. */
  public ClusterMirror(EventLoop loop, int nodeId, MetadataSource source, HealthView sourceHealth) {
    this.loop = loop;
    this.source = source;
    image = source.getImage();
    isLeaseConfirmed = source.holdsLease();
    health = new HealthMirror(sourceHealth, nodeId, image);
    source.addListener((_, newImage, delta) -> {
      if (!delta.nodes().isEmpty()) {
        applyChange(health.captureChange(newImage));
      }
      applyChange(() -> installImage(newImage, delta));
    });
    source.addLeaseListener(() -> applyChange(this::notifyLeaseListeners));
    sourceHealth.addListener(() -> applyChange(health.captureChange(source.getImage())));
  }

  @Override
  public void applyChange(Runnable change) {
    pendingChanges.add(change);
    loop.execute(this::catchUp);
  }

  @Override
  public void catchUp() {
    loop.assertInEventLoop();
    if (isCatchingUp) {
      return;
    }
    isCatchingUp = true;
    try {
      applyPendingChanges();
    } catch (RuntimeException e) {
      // Inside a channel's pipeline it would close one connection, and leave a partial change.
      loop.execute(() -> {
        throw e;
      });
    }
    isCatchingUp = false;
  }

  private void applyPendingChanges() {
    // The lease covers the images that were published before it was checked.
    boolean isLeaseHeld = source.holdsLease();
    for (Runnable change = pendingChanges.poll(); change != null; change = pendingChanges.poll()) {
      change.run();
    }
    if (isLeaseHeld != isLeaseConfirmed) {
      isLeaseConfirmed = isLeaseHeld;
      notifyLeaseListeners();
    }
  }

  private void installImage(MetadataImage newImage, MetadataDelta delta) {
    MetadataImage previous = image;
    image = newImage;
    listeners.forEach(listener -> listener.onImageChanged(previous, newImage, delta));
  }

  private void notifyLeaseListeners() {
    leaseListeners.forEach(Runnable::run);
  }

  @Override
  public boolean isBrokerStalled() {
    return health.hasStalledLoop();
  }

  @Override
  public MetadataSource getMetadata() {
    return this;
  }

  @Override
  public HealthView getHealth() {
    return health;
  }

  @Override
  public MetadataImage getImage() {
    return image;
  }

  @Override
  public void addListener(MetadataListener listener) {
    listeners.add(listener);
  }

  @Override
  public @Nullable ReplicaSyncState getReplicaSyncState() {
    return source.getReplicaSyncState();
  }

  @Override
  public boolean reachesController() {
    return source.reachesController();
  }

  @Override
  public boolean holdsLease() {
    return isLeaseConfirmed && source.holdsLease();
  }

  @Override
  public void addLeaseListener(Runnable listener) {
    leaseListeners.add(listener);
  }
}
