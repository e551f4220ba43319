package io.stretchlog.controller.state;

import io.stretchlog.controller.audit.DeltaEvents;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The leader's write access to the metadata during one term. Changes are computed from the pending
 * image, which includes the uncommitted ones, so they are serialized without waiting for each
 * other. Nothing outside the controller may act on the pending image.
 */
public final class MetadataWriter {
  private static final ControllerResult NOT_LEADER =
      new ControllerResult(ControllerError.NOT_LEADER, "the controller no longer leads");
  private static final int MAX_PENDING_WRITES = 50_000;
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private static final class Write {
    final List<Consumer<ControllerResult>> callbacks = new ArrayList<>();
    int sizeBytes;
  }

  private final EventLoop loop;
  private final Groups groups;
  private final MetadataStateMachine state;
  private final NodeReports reports;
  private final long term;
  private final long branchId;
  private final boolean isRestored;
  private final LinkedHashSet<Write> pendingWrites = new LinkedHashSet<>();
  private MetadataImage pendingImage;
  private long pendingEntryId;
  private long pendingBytes;
  private boolean isClosed;

  /** {@code isRestored} says that the leader's directory is a copy that has met no other leader. */
  public MetadataWriter(
      EventLoop loop,
      Groups groups,
      MetadataStateMachine state,
      NodeReports reports,
      long term,
      boolean isRestored) {
    this.isRestored = isRestored;
    this.loop = loop;
    this.groups = groups;
    this.state = state;
    this.reports = reports;
    this.term = term;
    branchId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    pendingImage = state.getImage();
  }

  public MetadataImage getCommittedImage() {
    return state.getImage();
  }

  public MetadataImage getPendingImage() {
    return pendingWrites.isEmpty() ? state.getImage() : pendingImage;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Ends the term: pending and later writes fail. */
  public void close() {
    isClosed = true;
    failPendingWrites();
  }

  /** Reports success once the committed image is at least as new as any that exists now. */
  public void confirmRead(Consumer<ControllerResult> callback) {
    groups.confirmRead(
        Partition.CONTROLLER_GROUP_ID,
        isConfirmed ->
            callback.accept(isConfirmed && !isClosed ? ControllerResult.SUCCESS : NOT_LEADER));
  }

  /** Commits a decision of the controller, which is recomputed if it fails. */
  public void update(BiConsumer<MetadataImage, MetadataDelta.Builder> change) {
    update(Actor.CONTROLLER, change, result -> {});
  }

  /**
   * Commits {@code events}, which have their times, without a change of the metadata. Below feature
   * level 2 they are discarded.
   *
   * @param callback runs in a later task
   */
  public void appendEvents(
      List<Wire.AuditEvent.Builder> events, Consumer<ControllerResult> callback) {
    MetadataImage image = getPendingImage();
    try {
      checkCapacity();
    } catch (RequestException e) {
      loop.execute(() -> callback.accept(e.toResult()));
      return;
    }
    if (events.isEmpty() || !hasAuditTrail(image)) {
      loop.execute(() -> callback.accept(ControllerResult.SUCCESS));
    } else {
      Wire.ControllerEntry.Builder entry = Wire.ControllerEntry.newBuilder();
      events.forEach(entry::addEvents);
      propose(entry, image, callback);
    }
  }

  /**
   * Runs {@code change} on the pending image at once, and commits what it built. If it built
   * nothing, success is still reported only once the image that it saw is committed.
   *
   * @param actor to whom the audit trail attributes the change, in the same log entry
   * @param change may throw {@link RequestException}
   * @param callback runs in a later task
   */
  public void update(
      Actor actor,
      BiConsumer<MetadataImage, MetadataDelta.Builder> change,
      Consumer<ControllerResult> callback) {
    MetadataImage image = getPendingImage();
    MetadataDelta.Builder builder = new MetadataDelta.Builder(image);
    try {
      checkCapacity();
      change.accept(image, builder);
    } catch (RequestException e) {
      loop.execute(() -> callback.accept(e.toResult()));
      return;
    }
    if (!builder.isEmpty()) {
      if (image.getHistory().getBranchId() != branchId) {
        builder.startBranch(branchId);
        if (isRestored) {
          builder.recordRestore();
        }
        if (image.getFeatureLevel() >= FeatureLevel.LEVEL_3
            && !reports.hasRegisteredProcess(image)) {
          builder.recordColdStart(branchId);
        }
      }
      proposeDelta(actor, image, LeaseVersion.buildDelta(image, builder), callback);
    } else if (pendingWrites.isEmpty()) {
      loop.execute(() -> callback.accept(ControllerResult.SUCCESS));
    } else {
      pendingWrites.getLast().callbacks.add(callback);
    }
  }

  private void checkCapacity() {
    if (isClosed) {
      throw new RequestException(NOT_LEADER.error(), NOT_LEADER.message());
    }
    if (pendingWrites.size() >= MAX_PENDING_WRITES || pendingBytes >= MAX_PENDING_BYTES) {
      throw new RequestException(
          ControllerError.UNAVAILABLE,
          "%d metadata changes of %d bytes are pending"
              .formatted(pendingWrites.size(), pendingBytes));
    }
  }

  private static boolean hasAuditTrail(MetadataImage image) {
    return image.getFeatureLevel() >= FeatureLevel.LEVEL_2;
  }

  private void proposeDelta(
      Actor actor, MetadataImage base, MetadataDelta delta, Consumer<ControllerResult> callback) {
    MetadataImage image = base.apply(delta);
    Wire.ControllerEntry.Builder entry =
        Wire.ControllerEntry.newBuilder().setDelta(MetadataCodec.encodeDelta(delta));
    if (hasAuditTrail(image)) {
      DeltaEvents.describeDelta(base, delta, image, actor)
          .forEach(event -> entry.addEvents(event.setTimeMillis(loop.currentTimeMillis())));
    }
    propose(entry, image, callback);
  }

  private void propose(
      Wire.ControllerEntry.Builder entry,
      MetadataImage resultingImage,
      Consumer<ControllerResult> callback) {
    long baseEntryId = pendingWrites.isEmpty() ? state.getLastEntryId() : pendingEntryId;
    pendingImage = resultingImage;
    pendingEntryId = loop.getRandom().nextLong();
    Write write = new Write();
    write.callbacks.add(callback);
    pendingWrites.add(write);
    byte[] command =
        entry.setBaseEntryId(baseEntryId).setEntryId(pendingEntryId).build().toByteArray();
    write.sizeBytes = command.length;
    pendingBytes += command.length;
    groups.proposeAsLeader(
        Partition.CONTROLLER_GROUP_ID,
        term,
        command,
        new ProposalCallback() {
          @Override
          public void onApplied(long result) {
            if (result != MetadataStateMachine.APPLIED) {
              onFailed(ProposalFailure.OUTCOME_UNKNOWN);
            } else if (pendingWrites.remove(write)) {
              completeWrite(write, ControllerResult.SUCCESS);
            }
          }

          @Override
          public void onFailed(ProposalFailure failure) {
            if (failure == ProposalFailure.NO_LEADER
                && pendingWrites.size() == 1
                && pendingWrites.remove(write)) {
              // Refused during a leadership transfer; the caller can safely try the next leader.
              completeWrite(write, NOT_LEADER);
            } else if (pendingWrites.contains(write)) {
              failPendingWrites();
            }
          }
        });
  }

  /**
   * A failed entry may still be applied; the chain of entry ids then rejects those computed without
   * it.
   */
  private void failPendingWrites() {
    ControllerResult result =
        new ControllerResult(
            ControllerError.UNAVAILABLE,
            "the controller could not commit the change; it may still take effect");
    pendingWrites.forEach(write -> completeWrite(write, result));
    pendingWrites.clear();
  }

  private void completeWrite(Write write, ControllerResult result) {
    pendingBytes -= write.sizeBytes;
    loop.execute(() -> write.callbacks.forEach(callback -> callback.accept(result)));
  }
}
