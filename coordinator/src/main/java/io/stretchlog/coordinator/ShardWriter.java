package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replicates the writes of one {@link ShardRuntime}, one command per event loop batch, with any
 * number of commands in flight.
 *
 * <p>Each command names the state version that it builds on, so a command that follows a lost one
 * takes no effect. After the first failure or {@link #close}, no callback runs again.
 */
final class ShardWriter {
  /** A command is complete at this size, unless an atomic write makes it larger. */
  private static final int TARGET_COMMAND_BYTES = 256 << 10;

  private record Waiter(long version, Runnable action) {}

  private final EventLoop loop;
  private final Groups groups;
  private final Leadership leadership;
  private final Consumer<String> failureHandler;
  private final Deque<OffsetsCommand.Builder> unsentCommands = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Map<ByteString, OffsetsRecord> uncommittedRecords = new HashMap<>();
  private int lastCommandBytes;
  private long uncommittedBytes;

  /** The state's version once all commands, unsent ones included, have been applied. */
  private long writtenVersion;

  private long committedVersion;
  private boolean isClosed;

  ShardWriter(
      EventLoop loop, Groups groups, Leadership leadership, Consumer<String> failureHandler) {
    this.loop = loop;
    this.groups = groups;
    this.leadership = leadership;
    this.failureHandler = failureHandler;
    writtenVersion = leadership.state().getVersion();
    committedVersion = writtenVersion;
  }

  /** Appends records that must take effect together. */
  void appendRecords(List<OffsetsRecord> records) {
    OffsetsCommand.Builder command =
        lastCommandBytes < TARGET_COMMAND_BYTES ? getLastCommand() : startCommand();
    for (OffsetsRecord record : records) {
      command.addRecords(record);
      uncommittedRecords.put(record.getKey(), record);
      countBytes(record.getSerializedSize());
    }
  }

  /** Appends a member record to the command that holds the latest unsent records, if it fits. */
  void appendMember(MemberRecord member) {
    OffsetsCommand.Builder command =
        lastCommandBytes < 2 * MessageCodec.MAX_MESSAGE_BYTES ? getLastCommand() : startCommand();
    command.addMembers(member);
    countBytes(member.getSerializedSize());
  }

  /** Returns the value that {@code key} has once all commands have been applied, or null. */
  @Nullable OffsetsRecord findLatestRecord(ByteString key) {
    OffsetsRecord record = uncommittedRecords.getOrDefault(key, leadership.state().findRecord(key));
    return record != null && record.hasValue() ? record : null;
  }

  long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Runs {@code action}, possibly at once, when everything appended so far has been committed. */
  void runAfterCommit(Runnable action) {
    if (isClosed) {
      return;
    }
    if (committedVersion == writtenVersion) {
      action.run();
    } else {
      waiters.add(new Waiter(writtenVersion, action));
    }
  }

  void close() {
    isClosed = true;
    waiters.clear();
  }

  private void countBytes(int sizeBytes) {
    lastCommandBytes += sizeBytes;
    uncommittedBytes += sizeBytes;
  }

  private OffsetsCommand.Builder getLastCommand() {
    return unsentCommands.isEmpty() ? startCommand() : unsentCommands.getLast();
  }

  private OffsetsCommand.Builder startCommand() {
    if (unsentCommands.isEmpty()) {
      loop.executeAfterBatch(this::proposeCommands);
    }
    OffsetsCommand.Builder command = OffsetsCommand.newBuilder().setBaseVersion(writtenVersion++);
    unsentCommands.add(command);
    lastCommandBytes = 0;
    return command;
  }

  private void proposeCommands() {
    while (!isClosed && !unsentCommands.isEmpty()) {
      OffsetsCommand command = unsentCommands.remove().build();
      long expectedVersion = command.getBaseVersion() + 1;
      long recordBytes =
          Stream.concat(command.getRecordsList().stream(), command.getMembersList().stream())
              .mapToLong(MessageLite::getSerializedSize)
              .sum();
      groups.proposeAsLeader(
          leadership.raftGroupId(),
          leadership.term(),
          command.toByteArray(),
          new ProposalCallback() {
            @Override
            public void onApplied(long version) {
              if (version == expectedVersion) {
                uncommittedBytes -= recordBytes;
                command.getRecordsList().forEach(ShardWriter.this::markCommitted);
                advanceCommittedVersion(version);
              } else {
                reportFailure(
                    "write returned version " + version + ", expected " + expectedVersion);
              }
            }

            @Override
            public void onFailed(ProposalFailure failure) {
              reportFailure("write of version " + expectedVersion + " failed: " + failure);
            }
          });
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal record can be in flight behind a different one.
  private void markCommitted(OffsetsRecord record) {
    uncommittedRecords.computeIfPresent(
        record.getKey(), (_, latest) -> latest == record ? null : latest);
  }

  private void advanceCommittedVersion(long version) {
    committedVersion = Math.max(committedVersion, version);
    while (!waiters.isEmpty() && waiters.getFirst().version() <= committedVersion) {
      waiters.remove().action().run();
    }
  }

  private void reportFailure(String reason) {
    if (!isClosed) {
      close();
      failureHandler.accept(reason);
    }
  }
}
