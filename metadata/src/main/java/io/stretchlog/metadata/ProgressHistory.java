package io.stretchlog.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The latest known {@link DiskProgress} of every disk that a node has had. A replaced disk keeps
 * its entry, because a snapshot of it can return at any time. No entry ever decreases.
 */
public record ProgressHistory(List<DiskProgress> disks) {
  public static final ProgressHistory EMPTY = new ProgressHistory(List.of());

  /** Parses the result of {@link #formatLines}, and skips every other line. */
  public static ProgressHistory parseLines(String text) {
    ProgressHistory history = EMPTY;
    for (String line : text.lines().toList()) {
      history = DiskProgress.parseLine(line).map(history::withProgress).orElse(history);
    }
    return history;
  }

  /** A disk keeps its line number, so the text can overwrite that of an earlier history. */
  public String formatLines() {
    return disks.stream().map(DiskProgress::formatLine).collect(Collectors.joining());
  }

  /** Returns the entry that shows that a disk has been beyond {@code progress}, if there is one. */
  public Optional<DiskProgress> findLater(DiskProgress progress) {
    return disks.stream().filter(known -> known.isAfter(progress)).findFirst();
  }

  public ProgressHistory withProgress(DiskProgress progress) {
    List<DiskProgress> updated = new ArrayList<>(disks);
    updated.replaceAll(known -> progress.isAfter(known) ? progress : known);
    if (disks.stream().noneMatch(known -> known.diskId() == progress.diskId())) {
      updated.add(progress);
    }
    return new ProgressHistory(List.copyOf(updated));
  }

  /** Returns this history with {@code position} in every entry. */
  public ProgressHistory withWalPosition(long position) {
    return new ProgressHistory(
        disks.stream().map(known -> known.withWalPosition(position)).toList());
  }
}
