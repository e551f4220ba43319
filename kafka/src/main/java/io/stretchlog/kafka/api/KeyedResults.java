package io.stretchlog.kafka.api;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.jspecify.annotations.Nullable;

/** Fills a response's hash table in linear time, also if the names are equal, null or collide. */
public final class KeyedResults {
  private static final int HASH_MULTIPLIER = 0x9E3779B1;

  private KeyedResults() {}

  /** Returns unrelated values for adjacent ones, and equal values only for equal ones. */
  public static int spreadHashCode(int hashCode) {
    return hashCode * HASH_MULTIPLIER;
  }

  public static String createTemporaryName(int index) {
    return Integer.toString(spreadHashCode(index));
  }

  /**
   * Replaces the content of {@code table}. Each result is inserted under a temporary name, so the
   * table can afterwards be iterated and serialized, but not searched or extended.
   */
  public static <E extends ImplicitLinkedHashCollection.Element> void fillTable(
      ImplicitLinkedHashCollection<E> table,
      List<E> results,
      Function<E, @Nullable String> nameGetter,
      BiConsumer<E, @Nullable String> nameSetter) {
    // With room for one more element, the table never grows.
    table.clear(results.size() + 1);
    for (E result : results) {
      String name = nameGetter.apply(result);
      nameSetter.accept(result, createTemporaryName(table.size()));
      table.mustAdd(result);
      nameSetter.accept(result, name);
    }
  }
}
