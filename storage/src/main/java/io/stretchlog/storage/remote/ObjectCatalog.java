package io.stretchlog.storage.remote;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The objects on which one replica relies, stored with its log. Objects may overlap, but none
 * contains another, so both of their offsets ascend. The catalog caches the bucket's listing: an
 * entry that a crash loses is a gap until the next listing. Loop-owned.
 */
public final class ObjectCatalog {
  /** A page holds the objects that start within 2^20 offsets, so a change rewrites few entries. */
  private static final int PAGE_SHIFT = 20;

  private final LocalLog log;
  private final TreeMap<Long, RemoteObject> objectsByFromOffset = new TreeMap<>();

  /** The value of {@link #getCoveredRanges}; null after a change. */
  private @Nullable List<OffsetRange> coveredRanges;

  public ObjectCatalog(LocalLog log) {
    this.log = log;
    for (ByteString page : log.getCatalogPages()) {
      for (ByteBuffer source = page.asReadOnlyByteBuffer(); source.hasRemaining(); ) {
        RemoteObject object = RemoteObject.decode(source);
        objectsByFromOffset.put(object.fromOffset(), object);
      }
    }
  }

  /** Returns a live, ascending view. */
  public Collection<RemoteObject> getObjects() {
    return objectsByFromOffset.values();
  }

  /** As {@link #getObjects}, without those that end at or before {@code offset}. */
  public Collection<RemoteObject> getObjectsFrom(long offset) {
    RemoteObject first = findObject(offset);
    return objectsByFromOffset.tailMap(first == null ? offset : first.fromOffset()).values();
  }

  /** Returns the object that holds {@code offset} and ends last, or null. */
  public @Nullable RemoteObject findObject(long offset) {
    Map.Entry<Long, RemoteObject> floor = objectsByFromOffset.floorEntry(offset);
    return floor != null && offset < floor.getValue().toOffset() ? floor.getValue() : null;
  }

  public boolean containsObject(RemoteObject object) {
    return object.equals(objectsByFromOffset.get(object.fromOffset()));
  }

  /** Returns the end of the last object, or 0. */
  public long getEndOffset() {
    return objectsByFromOffset.isEmpty()
        ? 0
        : objectsByFromOffset.lastEntry().getValue().toOffset();
  }

  /** Returns the ascending, non-adjacent ranges of the offsets in any object. */
  public List<OffsetRange> getCoveredRanges() {
    if (coveredRanges == null) {
      coveredRanges =
          OffsetRange.uniteRanges(
              getObjects().stream()
                  .map(object -> new OffsetRange(object.fromOffset(), object.toOffset()))
                  .toList(),
              List.of());
    }
    return coveredRanges;
  }

  /** Adds each object that no other contains, and returns whether there was any. */
  public boolean addObjects(List<RemoteObject> objects) {
    List<RemoteObject> changed = new ArrayList<>();
    for (RemoteObject object : objects) {
      RemoteObject previous = findObject(object.fromOffset());
      if (previous == null || previous.toOffset() < object.toOffset()) {
        List<RemoteObject> contained =
            objectsByFromOffset.tailMap(object.fromOffset()).values().stream()
                .takeWhile(other -> other.toOffset() <= object.toOffset())
                .toList();
        contained.forEach(other -> objectsByFromOffset.remove(other.fromOffset()));
        objectsByFromOffset.put(object.fromOffset(), object);
        changed.addAll(contained);
        changed.add(object);
      }
    }
    return storePages(changed);
  }

  /** Removes those of {@code objects} that the catalog has, and returns whether there was any. */
  public boolean removeObjects(List<RemoteObject> objects) {
    List<RemoteObject> removed = objects.stream().filter(this::containsObject).toList();
    removed.forEach(object -> objectsByFromOffset.remove(object.fromOffset()));
    return storePages(removed);
  }

  /** Removes the objects that end at or before {@code offset}; returns whether there was any. */
  public boolean removeObjectsBefore(long offset) {
    return removeObjects(
        getObjects().stream().takeWhile(object -> object.toOffset() <= offset).toList());
  }

  private boolean storePages(List<RemoteObject> changed) {
    changed.stream()
        .map(object -> object.fromOffset() >> PAGE_SHIFT)
        .distinct()
        .forEach(this::storePage);
    return !changed.isEmpty();
  }

  private void storePage(long pageId) {
    coveredRanges = null;
    Collection<RemoteObject> objects =
        objectsByFromOffset.subMap(pageId << PAGE_SHIFT, (pageId + 1) << PAGE_SHIFT).values();
    ByteBuffer page = ByteBuffer.allocate(objects.size() * RemoteObject.ENCODED_BYTES);
    objects.forEach(object -> object.encode(page));
    log.putCatalogPage(pageId, ByteString.copyFrom(page.flip()));
  }
}
