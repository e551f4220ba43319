package io.stretchlog.agent;

import com.google.protobuf.ByteString;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataListener;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's copy of the metadata. It long-polls a controller and makes each change durable before
 * anything can act on it, so that a restart with all controllers down resumes from the same image.
 *
 * <p>While it reaches no controller that has a leader, it copies the image of a peer that has a
 * newer one.
 *
 * <p>Two files hold the copy: a snapshot, and the deltas since. Decoding and encoding run on a
 * worker.
 */
final class MetadataSubscription implements MetadataSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataSubscription.class);
  private static final int MAX_DELTAS_FILE_BYTES = 64 << 10;

  /** Allows for a snapshot on a slow link. A stalled controller or link ends the session sooner. */
  private static final long FETCH_TIMEOUT_MILLIS = 3_600_000;

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long REFUSAL_DELAY_MILLIS = 2_000;

  private record Step(MetadataImage image, MetadataDelta delta) {}

  private final EventLoop loop;
  private final Executor worker;
  private final SmallFileStore files;
  private final ControllerChannel controllers;
  private final List<MetadataListener> listeners = new ArrayList<>();
  private final List<Runnable> leaseListeners = new ArrayList<>();
  private final BooleanSupplier holdsLease;

  /** Replica loops read it. */
  private volatile MetadataImage image;

  /** The deltas from the stored snapshot to {@link #image}. */
  private Wire.DeltaList storedDeltas;

  private volatile @Nullable ReplicaSyncState syncState;
  private @Nullable PeerMetadataFetcher peers;
  private volatile boolean reachesController;
  private boolean isClosed;

  /** Loads the stored copy; blocks. */
  MetadataSubscription(
      EventLoop loop,
      Executor worker,
      SmallFileStore files,
      ControllerChannel controllers,
      BooleanSupplier holdsLease)
      throws IOException {
    this.loop = loop;
    this.worker = worker;
    this.files = files;
    this.holdsLease = holdsLease;
    this.controllers = controllers;
    StoredMetadata stored = StoredMetadata.readFrom(files::read);
    image = stored.image();
    storedDeltas = stored.deltas();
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
    return syncState;
  }

  @Override
  public boolean reachesController() {
    return reachesController;
  }

  @Override
  public boolean holdsLease() {
    return holdsLease.getAsBoolean();
  }

  @Override
  public void addLeaseListener(Runnable listener) {
    leaseListeners.add(listener);
  }

  void notifyLeaseListeners() {
    leaseListeners.forEach(Runnable::run);
  }

  void start(PeerMetadataFetcher peerFetcher) {
    peers = peerFetcher;
    fetchDeltas();
  }

  void close() {
    isClosed = true;
  }

  private void fetchDeltas() {
    if (isClosed) {
      return;
    }
    controllers.callNearest(
        Wire.ControllerRequest.newBuilder().setFetchAfterVersion(image.getVersion()).build(),
        FETCH_TIMEOUT_MILLIS,
        response -> {
          syncState =
              response.hasReplicaSyncState()
                  ? ReplicaSyncState.decodeState(response.getReplicaSyncState())
                  : null;
          reachesController = MetadataCodec.decodeResult(response).isSuccess();
          if (!reachesController) {
            LOGGER.error("This broker keeps its stored metadata: {}", response.getMessage());
            fetchFromPeer(REFUSAL_DELAY_MILLIS);
          } else if (response.getDeltas().getDeltasCount() == 0
              && response.getLeaderNodeId() == Groups.NO_NODE) {
            fetchFromPeer(0);
          } else {
            handleDeltas(response.getDeltas());
          }
        },
        failure -> {
          syncState = null;
          reachesController = false;
          fetchFromPeer(RETRY_DELAY_MILLIS);
        });
  }

  /** Asks a controller again after {@code retryDelayMillis} if no peer has a newer image. */
  private void fetchFromPeer(long retryDelayMillis) {
    Runnable retry = () -> loop.scheduleMillis(retryDelayMillis, this::fetchDeltas);
    Objects.requireNonNull(peers)
        .fetchSnapshot(
            image,
            snapshot -> handleDeltas(Wire.DeltaList.newBuilder().addDeltas(snapshot).build()),
            retry);
  }

  private void handleDeltas(Wire.DeltaList deltas) {
    if (deltas.getDeltasCount() == 0 || isClosed) {
      fetchDeltas();
      return;
    }
    MetadataImage base = image;
    Wire.DeltaList previousDeltas = storedDeltas;
    worker.execute(() -> {
      try {
        prepareUpdate(base, previousDeltas, deltas);
      } catch (RuntimeException e) {
        loop.execute(() -> {
          throw new IllegalStateException(
              "cannot apply the metadata after version " + base.getVersion(), e);
        });
      }
    });
  }

  /** Runs on the worker. */
  private void prepareUpdate(
      MetadataImage base, Wire.DeltaList previousDeltas, Wire.DeltaList deltas) {
    List<Step> steps = new ArrayList<>();
    MetadataImage current = base;
    boolean hasSnapshot = false;
    for (ByteString bytes : deltas.getDeltasList()) {
      MetadataDelta delta = MetadataCodec.decodeDelta(bytes);
      if (delta.baseVersion() == 0) {
        hasSnapshot = true;
        delta = MetadataDelta.between(current, MetadataImage.EMPTY.apply(delta));
      }
      current = current.apply(delta);
      steps.add(new Step(current, delta));
    }
    Wire.DeltaList allDeltas = previousDeltas.toBuilder().mergeFrom(deltas).build();
    if (hasSnapshot || allDeltas.getSerializedSize() > MAX_DELTAS_FILE_BYTES) {
      storeUpdate(
          StoredMetadata.SNAPSHOT_FILE,
          MetadataCodec.encodeSnapshot(current).toByteArray(),
          Wire.DeltaList.getDefaultInstance(),
          steps);
    } else {
      storeUpdate(StoredMetadata.DELTAS_FILE, allDeltas.toByteArray(), allDeltas, steps);
    }
  }

  private void storeUpdate(
      String fileName, byte[] content, Wire.DeltaList newStoredDeltas, List<Step> steps) {
    loop.execute(() -> {
      if (!isClosed) {
        files.write(fileName, content, () -> publishUpdate(newStoredDeltas, steps));
      }
    });
  }

  private void publishUpdate(Wire.DeltaList newStoredDeltas, List<Step> steps) {
    if (isClosed) {
      return;
    }
    storedDeltas = newStoredDeltas;
    for (Step step : steps) {
      MetadataImage previous = image;
      image = step.image();
      for (MetadataListener listener : List.copyOf(listeners)) {
        listener.onImageChanged(previous, image, step.delta());
      }
    }
    fetchDeltas();
  }
}
