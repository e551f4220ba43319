package io.stretchlog.partition.remote;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.partition.remote.Bucket.Operation;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.ObjectStore.ListedObject;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Deletes the objects of topics that the metadata lacks. The brokers of a region divide the topic
 * ids among them. A pass follows each deletion of a topic and each claim, and an hourly one finds
 * late uploads.
 */
final class DeletedTopicCollector {
  private static final long TICK_MILLIS = 10_000;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int MAX_KEY_COUNT = 10_000;
  private static final Pattern TOPIC_PREFIX =
      Pattern.compile("([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})/");

  private final RemoteTier tier;
  private final Bucket bucket;
  private final int nodeId;

  /** Every group id below the next one that has no partition belongs to a deleted topic. */
  private long collectedGroupCount = -1;

  private long collectedClaimId;
  private long collectedNanos;

  DeletedTopicCollector(RemoteTier tier, int nodeId) {
    this.tier = tier;
    this.nodeId = nodeId;
    bucket = tier.getBucket();
  }

  void scheduleTick() {
    bucket.getLoop().scheduleAligned(TICK_MILLIS, this::runTick);
  }

  private void runTick() {
    MetadataImage image = getImage();
    long deletedGroupCount = image.getNextGroupId() - image.getPartitions().size();
    long claimId = bucket.getClaimId();
    long nowNanos = bucket.getLoop().nanoTime();
    if (!bucket.isOwned()
        || (deletedGroupCount == collectedGroupCount
            && claimId == collectedClaimId
            && nowNanos - collectedNanos < MAX_INTERVAL_NANOS)) {
      scheduleTick();
      return;
    }
    Runnable onCollected =
        () -> {
          collectedGroupCount = deletedGroupCount;
          collectedClaimId = claimId;
          collectedNanos = nowNanos;
        };
    bucket.<List<String>>sendRequest(
        Operation.LIST,
        ObjectStore::listPrefixes,
        result -> {
          if (result.isSuccess()) {
            collectTopics(
                result.getValue().stream().filter(this::isCollectable).iterator(), onCollected);
          } else {
            scheduleTick();
          }
        });
  }

  private boolean isCollectable(String prefix) {
    Matcher matcher = TOPIC_PREFIX.matcher(prefix);
    MetadataImage image = getImage();
    Node self = image.findNode(nodeId);
    if (!matcher.matches() || self == null) {
      return false;
    }
    UUID topicId = UUID.fromString(matcher.group(1));
    List<Node> brokers = image.getBrokers(self.region());
    return image.findTopic(topicId) == null
        && brokers.contains(self)
        && brokers.get(Math.floorMod(topicId.hashCode(), brokers.size())).equals(self);
  }

  private void collectTopics(Iterator<String> prefixes, Runnable onCollected) {
    if (!prefixes.hasNext()) {
      onCollected.run();
      scheduleTick();
      return;
    }
    String prefix = prefixes.next();
    bucket.<List<ListedObject>>sendRequest(
        Operation.LIST,
        (store, onResult) -> store.listObjects(prefix, MAX_KEY_COUNT, onResult),
        result -> {
          if (!result.isSuccess()) {
            scheduleTick();
            return;
          }
          List<String> keys =
              result.getValue().stream()
                  .map(ListedObject::key)
                  .filter(key -> !bucket.isDeletionHeld(key))
                  .toList();
          if (keys.isEmpty()) {
            collectTopics(prefixes, onCollected);
          } else {
            tier.deleteIfConfirmed(
                keys,
                () -> isCollectable(prefix),
                // The next tick lists again, until the topic has no object.
                _ -> collectTopics(prefixes, () -> {}));
          }
        });
  }

  private MetadataImage getImage() {
    return bucket.getStorage().metadata().get();
  }
}
