package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Finding.Severity.BLOCKER;
import static io.stretchlog.cli.migration.Finding.Severity.DIFFERENCE;
import static io.stretchlog.cli.migration.Finding.Severity.UNCHECKED;

import io.stretchlog.kafka.admin.AclHandlers;
import io.stretchlog.kafka.security.QuotaType;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.DelegationTokenDisabledException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.UnsupportedByAuthenticationException;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Reads a Kafka cluster, without changing it, and lists what would differ in Stretchlog. */
public final class MigrationCheck {
  /** The counts cover what the client's principal may describe; Kafka hides the rest silently. */
  public record Report(int topicCount, int partitionCount, int groupCount, List<Finding> findings) {
    public long countFindings(Finding.Severity severity) {
      return findings.stream().filter(finding -> finding.severity() == severity).count();
    }
  }

  private interface Query {
    void run() throws ExecutionException, InterruptedException;
  }

  private final Admin source;
  private final String clusterId;
  private final Findings findings = new Findings();
  private int topicCount;
  private int partitionCount;
  private int groupCount;

  private MigrationCheck(Admin source, String clusterId) {
    this.source = source;
    this.clusterId = clusterId;
  }

  /**
   * Runs every check.
   *
   * @throws ExecutionException if {@code source} cannot connect or authenticate
   */
  public static Report checkCluster(Admin source) throws ExecutionException, InterruptedException {
    return new MigrationCheck(source, String.valueOf(source.describeCluster().clusterId().get()))
        .runQueries();
  }

  private Report runQueries() throws InterruptedException {
    runQuery("topics", this::checkTopics);
    runQuery("broker settings", this::checkBrokers);
    runQuery("groups", this::checkGroups);
    runQuery("committed offsets", this::checkCommittedOffsets);
    runQuery("transactions", this::checkTransactions);
    runQuery("ACLs", this::checkAcls);
    runQuery("SCRAM users", this::checkUsers);
    runQuery("delegation tokens", this::checkDelegationTokens);
    runQuery("quotas", this::checkQuotas);
    return new Report(topicCount, partitionCount, groupCount, findings.toList());
  }

  private void runQuery(String subject, Query query) throws InterruptedException {
    try {
      query.run();
    } catch (ExecutionException e) {
      boolean isFeatureDisabled =
          e.getCause() instanceof SecurityDisabledException
              || e.getCause() instanceof DelegationTokenDisabledException
              || e.getCause() instanceof UnsupportedByAuthenticationException;
      if (!isFeatureDisabled) {
        findings.addFinding(
            UNCHECKED, "cluster", clusterId, "cannot read the " + subject + ": " + e.getMessage());
      }
    }
  }

  private void checkTopics() throws ExecutionException, InterruptedException {
    Set<String> names = source.listTopics().names().get();
    topicCount = names.size();
    for (TopicDescription topic : source.describeTopics(names).allTopicNames().get().values()) {
      partitionCount += topic.partitions().size();
      TopicCheck check = new TopicCheck(topic.name(), findings);
      check.checkName();
      topic.partitions().forEach(partition -> check.checkReplicaCount(partition.replicas().size()));
    }
    int partitionLimit = Tuning.DEFAULTS.get(Settings.CONTROLLER_MAX_PARTITION_COUNT);
    if (partitionCount + Tuning.DEFAULTS.get(Settings.CONTROLLER_OFFSETS_PARTITION_COUNT)
        > partitionLimit) {
      findings.addFinding(
          BLOCKER,
          "cluster",
          clusterId,
          "%d partitions and the internal ones exceed tuning.controller.max_partition_count=%d"
              .formatted(partitionCount, partitionLimit));
    }
    List<ConfigResource> resources =
        names.stream().map(name -> new ConfigResource(ConfigResource.Type.TOPIC, name)).toList();
    for (var topic : source.describeConfigs(resources).all().get().entrySet()) {
      topic
          .getValue()
          .entries()
          .forEach(new TopicCheck(topic.getKey().name(), findings)::checkSetting);
    }
  }

  private void checkBrokers() throws ExecutionException, InterruptedException {
    List<ConfigResource> resources =
        source.describeCluster().nodes().get().stream()
            .map(broker -> new ConfigResource(ConfigResource.Type.BROKER, broker.idString()))
            .toList();
    for (var broker : source.describeConfigs(resources).all().get().entrySet()) {
      ConfigEntry autoCreation = broker.getValue().get("auto.create.topics.enable");
      if (autoCreation != null && Boolean.parseBoolean(autoCreation.value())) {
        findings.addFinding(
            DIFFERENCE,
            "broker",
            broker.getKey().name(),
            "auto.create.topics.enable=true: topics are created on first use only with"
                + " tuning.kafka.auto_create_topics");
      }
      ConfigEntry maxTimeout = broker.getValue().get("transaction.max.timeout.ms");
      if (maxTimeout != null
          && Long.parseLong(maxTimeout.value())
              > Tuning.DEFAULTS.get(Settings.TRANSACTIONS_MAX_TIMEOUT_MS)) {
        findings.addFinding(
            BLOCKER,
            "broker",
            broker.getKey().name(),
            "transaction.max.timeout.ms=%s: set tuning.transactions.max_timeout_ms, or producers with such a timeout cannot start"
                .formatted(maxTimeout.value()));
      }
      ConfigEntry retention = broker.getValue().get("offsets.retention.minutes");
      if (retention != null
          && Long.parseLong(retention.value())
              > Tuning.DEFAULTS.get(Settings.GROUPS_OFFSETS_RETENTION_MINUTES)) {
        findings.addFinding(
            BLOCKER,
            "broker",
            broker.getKey().name(),
            "offsets.retention.minutes=%s: set tuning.groups.offsets_retention_minutes, or idle groups lose their offsets sooner"
                .formatted(retention.value()));
      }
    }
  }

  private void checkGroups() throws ExecutionException, InterruptedException {
    for (GroupListing group : source.listGroups().all().get()) {
      groupCount++;
      GroupType type = group.type().orElse(GroupType.CLASSIC);
      if (type == GroupType.SHARE) {
        findings.addFinding(BLOCKER, "group", group.groupId(), "share groups are not supported");
      } else if (type == GroupType.STREAMS) {
        findings.addFinding(
            BLOCKER,
            "group",
            group.groupId(),
            "streams groups are not supported: set group.protocol=classic");
      } else if (group.protocol().equals("connect")) {
        findings.addFinding(
            DIFFERENCE,
            "group",
            group.groupId(),
            "a Kafka Connect source delivers nothing to a missing topic: set its"
                + " topic.creation.default.* properties");
      }
    }
  }

  /** MirrorMaker translates an offset only by a record at or before it that it has copied. */
  private void checkCommittedOffsets() throws ExecutionException, InterruptedException {
    var offsetsByGroup = GroupOffsets.readAllGroups(source);
    Set<String> topics = source.listTopics().names().get();
    Set<TopicPartition> partitions =
        offsetsByGroup.values().stream()
            .flatMap(offsets -> offsets.keySet().stream())
            .filter(partition -> topics.contains(partition.topic()))
            .collect(Collectors.toSet());
    var starts = listOffsets(partitions, OffsetSpec.earliest());
    var ends = listOffsets(partitions, OffsetSpec.latest());
    offsetsByGroup.forEach((groupId, offsets) ->
        offsets.forEach((partition, offset) -> {
          ListOffsetsResultInfo start = starts.get(partition);
          ListOffsetsResultInfo end = ends.get(partition);
          if (start != null
              && end != null
              && (offset < start.offset() || start.offset() == end.offset())) {
            findings.addFinding(
                BLOCKER,
                "group",
                GroupOffsets.formatName(groupId, partition),
                "MirrorMaker does not copy an offset in an empty partition or before the first"
                    + " record: set it as `migration verify` says");
          }
        }));
  }

  private Map<TopicPartition, ListOffsetsResultInfo> listOffsets(
      Set<TopicPartition> partitions, OffsetSpec spec)
      throws ExecutionException, InterruptedException {
    return source
        .listOffsets(partitions.stream().collect(Collectors.toMap(key -> key, _ -> spec)))
        .all()
        .get();
  }

  private void checkTransactions() throws ExecutionException, InterruptedException {
    for (var transaction : source.listTransactions().all().get()) {
      findings.addFinding(
          DIFFERENCE,
          "transactional id",
          transaction.transactionalId(),
          "transactional ids are not copied: end their transactions before the switch");
    }
  }

  private void checkAcls() throws ExecutionException, InterruptedException {
    for (AclBinding binding : source.describeAcls(AclBindingFilter.ANY).values().get()) {
      AccessControlEntry entry = binding.entry();
      ResourcePattern pattern = binding.pattern();
      String name =
          "%s %s %s on %s:%s:%s"
              .formatted(
                  entry.permissionType(),
                  entry.principal(),
                  entry.operation(),
                  pattern.resourceType(),
                  pattern.patternType(),
                  pattern.name());
      try {
        AclHandlers.formatValidKey(binding);
        if (!isMirrored(binding)) {
          // Without its denial, a mirrored allowance grants more than it did in the source.
          findings.addFinding(
              entry.permissionType() == AclPermissionType.DENY ? BLOCKER : DIFFERENCE,
              "ACL",
              name,
              "MirrorMaker does not copy this kind of ACL: add it with kafka-acls");
        }
      } catch (IllegalArgumentException e) {
        findings.addFinding(BLOCKER, "ACL", name, "the ACL is refused: " + e.getMessage());
      }
    }
  }

  private static boolean isMirrored(AclBinding binding) {
    AccessControlEntry entry = binding.entry();
    boolean allowsWrites =
        entry.permissionType() == AclPermissionType.ALLOW
            && (entry.operation() == AclOperation.WRITE || entry.operation() == AclOperation.ALL);
    return binding.pattern().resourceType() == ResourceType.TOPIC
        && binding.pattern().patternType() == PatternType.LITERAL
        && !allowsWrites;
  }

  private void checkUsers() throws ExecutionException, InterruptedException {
    for (String userName : source.describeUserScramCredentials().users().get()) {
      findings.addFinding(
          DIFFERENCE,
          "user",
          userName,
          "SCRAM passwords cannot be copied: set them with kafka-configs");
    }
  }

  private void checkDelegationTokens() throws ExecutionException, InterruptedException {
    for (var token : source.describeDelegationToken().delegationTokens().get()) {
      findings.addFinding(
          BLOCKER,
          "user",
          token.tokenInfo().owner().getName(),
          "delegation tokens are not supported");
    }
  }

  private void checkQuotas() throws ExecutionException, InterruptedException {
    for (var quota :
        source.describeClientQuotas(ClientQuotaFilter.all()).entities().get().entrySet()) {
      for (String key : quota.getValue().keySet()) {
        findings.addFinding(
            DIFFERENCE,
            "quota entity",
            quota.getKey().entries().toString(),
            "quota "
                + key
                + (QuotaType.findByName(key).isPresent()
                    ? " is not copied by MirrorMaker: set it with kafka-configs"
                    : " is not supported"));
      }
    }
  }
}
