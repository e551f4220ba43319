package io.stretchlog.storage.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Selects, by the system property {@code layout}, one of the designs that journal/segment-layout.md
 * compares. For the storage benchmarks only.
 */
public final class LayoutPrototype {
  private static final String NAME = System.getProperty("layout", "merged");

  /** A file per partition, written through the page cache, with one {@code syncfs} per slice. */
  public static final boolean IS_SYNCFS = NAME.equals("syncfs");

  /** A file per partition and no extents. */
  public static final boolean IS_FILES = IS_SYNCFS || NAME.equals("files");

  /** Extents are never merged. */
  public static final boolean IS_EXTENTS = NAME.equals("extents");

  /**
   * WAL files are never reused, and each batch is an extent in one. It assumes that an entry's
   * offset is its index minus one, and recovers only from a clean shutdown.
   */
  public static final boolean IS_WAL = NAME.equals("wal");

  /** The WAL file number and position of each batch that is written but not applied. */
  public static final Map<Object, long[]> WAL_LOCATIONS = new ConcurrentHashMap<>();

  private LayoutPrototype() {}

  static void syncFileSystem(Path root) throws IOException {
    int result;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(root.toString()), 0);
      result = (int) Libc.SYNCFS.invokeExact(descriptor);
      result |= (int) Libc.CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IOException("Cannot call syncfs on " + root, e);
    }
    if (result != 0) {
      throw new IOException("syncfs failed on " + root);
    }
  }

  private static final class Libc {
    static final MethodHandle OPEN = link("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
    static final MethodHandle SYNCFS = link("syncfs", ValueLayout.JAVA_INT);
    static final MethodHandle CLOSE = link("close", ValueLayout.JAVA_INT);

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, MemoryLayout... arguments) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(
          linker.defaultLookup().findOrThrow(name),
          FunctionDescriptor.of(ValueLayout.JAVA_INT, arguments));
    }
  }
}
