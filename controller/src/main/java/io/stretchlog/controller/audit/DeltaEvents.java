package io.stretchlog.controller.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.raft.ReplicaId;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives audit events from a metadata change, so that no request path can omit them. */
public final class DeltaEvents {
  static final int MAX_EVENT_COUNT = 1_000;

  private final MetadataImage before;
  private final MetadataImage after;
  private final Actor actor;
  private final List<Wire.AuditEvent.Builder> events = new ArrayList<>();
  private int omittedCount;

  private DeltaEvents(MetadataImage before, MetadataImage after, Actor actor) {
    this.before = before;
    this.after = after;
    this.actor = actor;
  }

  /** Returns the events of {@code delta}, which turns {@code before} into {@code after}. */
  public static List<Wire.AuditEvent.Builder> describeDelta(
      MetadataImage before, MetadataDelta delta, MetadataImage after, Actor actor) {
    DeltaEvents builder = new DeltaEvents(before, after, actor);
    if (before.getRegions().isEmpty()) {
      builder.addChange(
          after.getTopics().isEmpty() ? "cluster.create" : "cluster.recover", "cluster", "");
    } else {
      builder.addEvents(delta);
    }
    return builder.events;
  }

  private void addEvents(MetadataDelta delta) {
    delta.removedTopicIds().stream()
        .map(before::findTopic)
        .filter(Objects::nonNull)
        .forEach(topic -> addChange("topic.delete", topic.name(), "id=" + topic.id()));
    delta.topics().stream().map(Topic::id).distinct().map(after::findTopic).forEach(this::addTopic);
    delta.nodes().forEach(this::addNode);
    delta.removedSettings().forEach(this::addSetting);
    delta.settings().keySet().forEach(this::addSetting);
    delta.permits().forEach(this::addPermit);
    delta.partitions().forEach(this::addPartition);
    if (omittedCount > 0) {
      events.add(
          AuditEvents.create(
              Category.CHANGE, actor, "events.omit", "cluster", "count=" + omittedCount));
    }
  }

  private void addTopic(@Nullable Topic topic) {
    if (topic == null) {
      return;
    }
    Topic previous = before.findTopic(topic.id());
    List<String> changes = new ArrayList<>();
    if (previous == null) {
      changes.add("partitions=" + topic.getPartitionCount());
      topic.config().overrides().forEach((name, value) -> changes.add(name + "=" + value));
      addChange("topic.create", topic.name(), String.join(", ", changes));
      return;
    }
    addDifference(changes, "partitions", previous.getPartitionCount(), topic.getPartitionCount());
    Map<String, String> oldValues = previous.config().overrides();
    Map<String, String> newValues = topic.config().overrides();
    Set<String> names = new TreeSet<>(oldValues.keySet());
    names.addAll(newValues.keySet());
    names.forEach(name -> addDifference(changes, name, oldValues.get(name), newValues.get(name)));
    if (!changes.isEmpty()) {
      addChange("topic.alter", topic.name(), String.join(", ", changes));
    }
  }

  private void addNode(Node node) {
    Node previous = before.findNode(node.nodeId());
    String subject = formatNode(node);
    if (previous == null) {
      addChange("node.add", subject, "region=" + node.region());
    } else if (previous.state() != node.state()) {
      addChange("node." + formatConstant(node.state()), subject, "");
    } else if (previous.diskId() != node.diskId()) {
      addChange("node.new_disk", subject, "");
    } else if (previous.incarnation() != node.incarnation()) {
      addEvent(Category.ROUTINE, "node.start", subject, "");
    }
  }

  /** Omits the controllers' bookkeeping keys, and the values of credentials. */
  private void addSetting(String key) {
    String oldValue = before.getSettings().get(key);
    String newValue = after.getSettings().get(key);
    String[] parts = key.split("/", 3);
    if (Objects.equals(oldValue, newValue) || parts.length < 2) {
      return;
    }
    String verb = newValue == null ? ".delete" : ".set";
    String name = parts[parts.length - 1];
    String change = formatDifference(oldValue, newValue);
    switch (parts[0]) {
      case "acl" -> addAcl(newValue == null ? "acl.delete" : "acl.create", key);
      case "scram" -> addChange("user" + verb, name, parts[1]);
      case "quota" -> addChange("quota" + verb, formatQuotaEntity(name), parts[1] + ": " + change);
      case "live" ->
          addChange(
              "setting" + verb,
              name,
              parts[1].equals("*") ? change : change + " in region " + parts[1]);
      case "token" -> addChange("token.revoke", name, "");
      case "controller" -> addChange("setting" + verb, name, change);
      case "cluster" -> {
        if (name.equals("feature_level")) {
          addChange("cluster.upgrade", "cluster", name + ": " + change);
        }
      }
      default -> {}
    }
  }

  /** The key's fields are the resource's type, name and pattern type, and then the entry's. */
  private void addAcl(String action, String key) {
    List<String> fields =
        Stream.of(key.split("/", -1)).skip(1).map(DeltaEvents::decodeField).toList();
    int subjectCount = Math.min(2, fields.size());
    addChange(
        action,
        String.join(" ", fields.subList(0, subjectCount)),
        String.join(" ", fields.subList(subjectCount, fields.size())));
  }

  /** Each of the two parts is "-" for none, "*" for the default, or "_" and a name. */
  private static String formatQuotaEntity(String text) {
    String[] parts = text.split("/", 2);
    List<String> fields = new ArrayList<>();
    for (int index = 0; index < parts.length; index++) {
      String part = decodeField(parts[index]);
      if (!part.equals("-")) {
        fields.add(
            (index == 0 ? "user=" : "client-id=")
                + (part.startsWith("_") ? part.substring(1) : "(default)"));
      }
    }
    return String.join(" ", fields);
  }

  private static String decodeField(String field) {
    return URLDecoder.decode(field, UTF_8);
  }

  private void addPermit(Permit permit) {
    Permit previous = before.findPermit(permit.permitId());
    if (previous == null || previous.state() != permit.state()) {
      addEvent(
          Category.ROUTINE,
          previous == null ? "permit.request" : "permit." + formatConstant(permit.state()),
          formatNode(after.getNode(permit.nodeId())),
          "permit=%d%s%s, reason=%s"
              .formatted(
                  permit.permitId(),
                  permit.wipesDisk() ? ", wipes the disk" : "",
                  permit.isExpired() ? ", expired" : "",
                  permit.reason()));
    }
  }

  private void addPartition(Partition partition) {
    Partition previous = before.findPartition(partition.groupId());
    if (previous == null || after.findPartition(partition.groupId()) == null) {
      return;
    }
    List<String> changes = new ArrayList<>();
    addDifference(changes, "replicas", listNodeIds(previous), listNodeIds(partition));
    addDifference(
        changes,
        "preferred leader",
        previous.preferredLeaderNodeId(),
        partition.preferredLeaderNodeId());
    Move move = partition.move();
    Move previousMove = previous.move();
    String subject = after.formatName(partition);
    if (previous.recoveryGeneration() != partition.recoveryGeneration()) {
      addChange("partition.recover", subject, String.join(", ", changes));
    } else if (move != null && previousMove == null) {
      addPlacement("move.start", subject, formatMove(move));
    } else if (move != null
        && move.phase() == Move.Phase.CANCELLING
        && !move.equals(previousMove)) {
      addPlacement("move.cancel", subject, formatMove(move));
    } else if (move == null && (previousMove != null || !changes.isEmpty())) {
      addPlacement(
          previousMove == null ? "partition.alter" : "move.end",
          subject,
          String.join(", ", changes));
    }
  }

  private void addPlacement(String action, String subject, String details) {
    addEvent(
        actor.equals(Actor.CONTROLLER) ? Category.ROUTINE : Category.CHANGE,
        action,
        subject,
        details);
  }

  private void addChange(String action, String subject, String details) {
    addEvent(Category.CHANGE, action, subject, details);
  }

  private void addEvent(Category category, String action, String subject, String details) {
    if (events.size() < MAX_EVENT_COUNT) {
      events.add(AuditEvents.create(category, actor, action, subject, details));
    } else {
      omittedCount++;
    }
  }

  private static void addDifference(
      List<String> changes, String name, @Nullable Object oldValue, @Nullable Object newValue) {
    if (!Objects.equals(oldValue, newValue)) {
      changes.add(name + ": " + formatDifference(oldValue, newValue));
    }
  }

  private static String formatDifference(@Nullable Object oldValue, @Nullable Object newValue) {
    return Objects.toString(oldValue, "(unset)") + " -> " + Objects.toString(newValue, "(unset)");
  }

  private static String formatMove(Move move) {
    return "broker " + move.source().nodeId() + " -> " + move.target().nodeId();
  }

  private static List<Integer> listNodeIds(Partition partition) {
    return partition.replicas().stream().map(ReplicaId::nodeId).toList();
  }

  public static String formatNode(Node node) {
    return formatConstant(node.role()) + " " + node.nodeId();
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
