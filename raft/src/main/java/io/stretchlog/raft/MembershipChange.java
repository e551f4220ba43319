package io.stretchlog.raft;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates and starts configuration changes. A method returns null, or why it refused. */
final class MembershipChange {
  /** Former members that ran again by mistake could not reach the new term by electing. */
  static final long FORCED_TERM_INCREMENT = 1L << 44;

  private MembershipChange() {}

  static @Nullable String takeNextStep(
      ReplicaState replica, List<ReplicaId> voters, List<ReplicaId> learners) {
    String violation = Configuration.findPlacementViolation(voters, learners);
    if (violation != null) {
      return violation;
    }
    Leadership leadership = replica.leadership;
    if (leadership == null) {
      return "replica " + replica.self + " is not the leader";
    }
    Configuration current = replica.log.getConfiguration();
    boolean keepsVoters = hasSameElements(voters, current.voters());
    if (keepsVoters && hasSameElements(learners, current.learners())) {
      return null;
    }
    if (!leadership.isReady()) {
      return "the leader has not committed an entry of term " + replica.getTerm();
    }
    if (current.isJoint() || !replica.isConfigurationCommitted()) {
      return "the change at index " + replica.log.getConfigurationIndex() + " is in progress";
    }
    if (leadership.isTransferring()) {
      return "a leadership transfer is in progress";
    }
    if (keepsVoters || !voters.stream().allMatch(current::isMember)) {
      List<ReplicaId> nextLearners =
          Stream.concat(learners.stream(), voters.stream())
              .filter(member -> !current.isVoter(member))
              .toList();
      leadership.appendConfiguration(new Configuration(current.voters(), List.of(), nextLearners));
      return null;
    }
    return enterJoint(replica, leadership, new Configuration(voters, current.voters(), learners));
  }

  private static @Nullable String enterJoint(
      ReplicaState replica, Leadership leadership, Configuration joint) {
    long requiredIndex = replica.log.getConfigurationIndex();
    for (MemberStatus status : leadership.listMemberStatuses()) {
      boolean isPromoted =
          joint.voters().contains(status.replica())
              && !joint.outgoingVoters().contains(status.replica());
      if (isPromoted
          && (!status.isConnected()
              || status.gapFreeIndex() < Math.max(requiredIndex, status.matchIndex()))) {
        return "learner " + status + " is not connected and gap-free past index " + requiredIndex;
      }
    }
    if (!leadership.hasQuorum(joint, Progress::isConnected)) {
      return "joint configuration " + joint + " has no connected quorum";
    }
    leadership.appendConfiguration(joint);
    return null;
  }

  static @Nullable String force(
      ReplicaState replica, List<ReplicaId> voters, byte @Nullable [] command) {
    String violation = Configuration.findPlacementViolation(voters, List.of());
    if (violation != null) {
      return violation;
    }
    if (!voters.contains(replica.self)) {
      return "voters " + voters + " do not include the surviving replica " + replica.self;
    }
    Configuration current = replica.log.getConfiguration();
    if (!current.isJoint() && hasSameElements(voters, current.voters())) {
      return "voters " + voters + " are the current voters";
    }
    if (replica.getLeader() != null) {
      return "the group has leader " + replica.getLeader();
    }
    replica.setStopped(false);
    long term = replica.getTerm() + FORCED_TERM_INCREMENT;
    replica.startOwnTerm(term);
    // The command comes first, so that no durable prefix has the configuration without it.
    if (command != null) {
      appendEntry(replica, Entry.Type.COMMAND, command);
    }
    appendEntry(
        replica,
        Entry.Type.CONFIGURATION,
        StateCodec.encodeConfiguration(Configuration.ofVoters(voters)));
    replica.election.startPreVote();
    return null;
  }

  private static void appendEntry(ReplicaState replica, Entry.Type type, byte[] payload) {
    replica.writer.append(
        List.of(new Entry(replica.log.getLastIndex() + 1, replica.getTerm(), type, null, payload)));
  }

  private static boolean hasSameElements(List<ReplicaId> first, List<ReplicaId> second) {
    return first.containsAll(second) && second.containsAll(first);
  }
}
