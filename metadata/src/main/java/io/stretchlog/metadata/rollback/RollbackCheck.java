package io.stretchlog.metadata.rollback;

import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.storage.DirectoryOrigin;
import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFullException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a data directory with evidence from outside its volume, which a snapshot does not
 * contain. Environment variables name the sources, because the previous release ignores them. See
 * journal/volume-rollback-evidence.md.
 */
public final class RollbackCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackCheck.class);
  private static final String RECORD_PATH = "last-boot";
  private static final String BOOT_COUNT_KEY = "boot_count";
  private static final int MAX_ID_BYTES = 4096;

  /** Each names a file whose content changes when a snapshot is restored. */
  private static final List<String> ID_VARIABLES =
      List.of("STRETCHLOG_VOLUME_ID_FILE", "STRETCHLOG_VM_GENERATION_ID_FILE");

  private final Disk disk;
  private final @Nullable ProgressFile progressFile;

  /** The boot count, and a hash of the last known id for each of {@link #ID_VARIABLES}. */
  private final Properties bootRecord = new Properties();

  private final List<String> findings = new ArrayList<>();
  private final long nextBootCount;
  private DiskProgress progress;

  /**
   * Reads the evidence. {@code disk} is locked, and its WAL ends at {@code walPosition}. Blocks.
   */
  public RollbackCheck(Disk disk, long diskId, long walPosition, Map<String, String> environment)
      throws IOException {
    this.disk = disk;
    byte[] payload =
        disk.exists(RECORD_PATH) ? AtomicFiles.readFirstIntact(disk, RECORD_PATH) : null;
    if (payload != null) {
      bootRecord.load(new ByteArrayInputStream(payload));
    }
    long bootCount = Long.parseLong(bootRecord.getProperty(BOOT_COUNT_KEY, "0"));
    progress = new DiskProgress(diskId, bootCount, walPosition);
    boolean isReadOnly = Boolean.parseBoolean(environment.get(DiskProgress.READ_ONLY_VARIABLE));
    progressFile =
        findPath(environment, DiskProgress.FILE_VARIABLE)
            .map(path -> new ProgressFile(path, isReadOnly))
            .orElse(null);
    DiskProgress external =
        progressFile == null
            ? progress
            : progressFile.getInitialHistory().findLater(progress).orElse(progress);
    if (external.isAfter(progress)) {
      findings.add("it is at %s, but had reached %s".formatted(progress, external));
      bootCount = external.bootCount();
    }
    nextBootCount = bootCount + 1;
    for (String variable : ID_VARIABLES) {
      findPath(environment, variable)
          .flatMap(RollbackCheck::hashIdFile)
          .ifPresent(hash -> updateId(variable, hash));
    }
  }

  /**
   * Passes any evidence to {@code origin}, which stores it, and only then records this boot.
   * Blocks.
   */
  public void recordBoot(DirectoryOrigin origin) throws IOException {
    if (!findings.isEmpty()) {
      LOG.warn(
          "Data directory {} may have been rolled back: {}", disk, String.join("; ", findings));
      origin.recordAsCopy();
    }
    bootRecord.setProperty(BOOT_COUNT_KEY, Long.toString(nextBootCount));
    ByteArrayOutputStream payload = new ByteArrayOutputStream();
    bootRecord.store(payload, null);
    try {
      AtomicFiles.replace(
          disk, RECORD_PATH, Collections.nCopies(2, payload.toByteArray()).iterator());
      progress = new DiskProgress(progress.diskId(), nextBootCount, progress.walPosition());
    } catch (DiskFullException e) {
      LOG.warn("Cannot store the boot count in {}: {}", disk, e.getMessage());
    }
    if (progressFile != null) {
      progressFile.writeDurably(progress);
    }
  }

  /** Called on the loop with the WAL's durable position. */
  public void updateWalPosition(long walPosition) {
    if (walPosition != progress.walPosition()) {
      progress = progress.withWalPosition(walPosition);
      if (progressFile != null) {
        progressFile.writeInBackground(progress);
      }
    }
  }

  public DiskProgress getProgress() {
    return progress;
  }

  private void updateId(String variable, String hash) {
    Object previousHash = bootRecord.setProperty(variable, hash);
    if (previousHash != null && !previousHash.equals(hash)) {
      findings.add("the id in " + variable + " has changed");
    }
  }

  private static Optional<Path> findPath(Map<String, String> environment, String variable) {
    return Optional.ofNullable(environment.get(variable))
        .filter(name -> !name.isEmpty())
        .map(Path::of);
  }

  /**
   * Returns nothing for a blank file, which a device without an id produces. The id may be binary.
   */
  private static Optional<String> hashIdFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      String id = new String(input.readNBytes(MAX_ID_BYTES), StandardCharsets.ISO_8859_1).strip();
      return id.isEmpty()
          ? Optional.empty()
          : Optional.of(
              UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.ISO_8859_1)).toString());
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so it cannot show a rollback: {}", file, e.toString());
      return Optional.empty();
    }
  }
}
