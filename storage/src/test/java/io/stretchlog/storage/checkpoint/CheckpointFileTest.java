package io.stretchlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The commit after a failed one can be another loop's, with other content. */
class CheckpointFileTest {
  private static final long SLACK_BYTES = 1 << 20;
  private static final ByteString FIRST_VALUE = ByteString.copyFromUtf8("a".repeat(100_000));
  private static final ByteString SECOND_VALUE = ByteString.copyFromUtf8("b".repeat(30_000));

  @Test
  void tornCommitDoesNotMixWithOneThatFoundTheDiskFull() throws IOException {
    for (int seed = 0; seed < 30; seed++) {
      SimulatedDisk disk = new SimulatedDisk(seed);
      CheckpointFile file = createFile(disk);
      disk.setFreeBytes(50_000);
      assertThatThrownBy(() -> file.commit(putValue(FIRST_VALUE)))
          .isInstanceOf(DiskFullException.class);
      disk.syncFiles(List.of(CheckpointFile.PATH));
      disk.crashAfterOperations(seed % 3);
      disk.setFreeBytes(Long.MAX_VALUE);
      try {
        file.commit(putValue(SECOND_VALUE));
      } catch (IOException e) {
        assertThat(disk.hasCrashed()).isTrue();
      }
      disk.losePower();

      CheckpointFile recovered = new CheckpointFile(disk, SLACK_BYTES);
      recovered.load();
      assertThat(recovered.isDamaged()).isFalse();
      assertThat(recovered.getValues(CheckpointKey.NODE_VALUE).values()).isSubsetOf(SECOND_VALUE);
    }
  }

  @Test
  void refusesCommitsAfterAnIoError() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(1);
    CheckpointFile file = createFile(disk);
    disk.failNextSync();
    assertThatThrownBy(() -> file.commit(putValue(FIRST_VALUE))).isInstanceOf(IOException.class);

    assertThatThrownBy(() -> file.commit(putValue(SECOND_VALUE)))
        .hasMessage("An earlier commit to the checkpoint file has failed");
  }

  private static CheckpointFile createFile(SimulatedDisk disk) throws IOException {
    CheckpointFile file = new CheckpointFile(disk, SLACK_BYTES);
    file.rewrite(List.of(CheckpointKey.BOOT.put("", ByteString.EMPTY)));
    return file;
  }

  private static List<Mutation> putValue(ByteString value) {
    return List.of(CheckpointKey.NODE_VALUE.put("key", value));
  }
}
