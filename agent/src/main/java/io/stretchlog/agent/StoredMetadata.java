package io.stretchlog.agent;

import com.google.protobuf.ByteString;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A broker's durable copy of the metadata, which two small files hold.
 *
 * @param deltas those from the stored snapshot to {@code image}
 */
record StoredMetadata(MetadataImage image, Wire.DeltaList deltas) {
  static final String SNAPSHOT_FILE = "metadata-snapshot";
  static final String DELTAS_FILE = "metadata-deltas";

  /** Reads a small file, or returns null if it does not exist. */
  interface FileReader {
    byte @Nullable [] read(String name) throws IOException;
  }

  /** Blocks. */
  static StoredMetadata readFrom(FileReader files) throws IOException {
    MetadataImage image = MetadataImage.EMPTY;
    byte[] snapshot = files.read(SNAPSHOT_FILE);
    if (snapshot != null) {
      image = image.apply(MetadataCodec.decodeDelta(ByteString.copyFrom(snapshot)));
    }
    Wire.DeltaList.Builder appliedDeltas = Wire.DeltaList.newBuilder();
    byte[] deltas = files.read(DELTAS_FILE);
    for (ByteString bytes :
        Wire.DeltaList.parseFrom(deltas == null ? new byte[0] : deltas).getDeltasList()) {
      MetadataDelta delta = MetadataCodec.decodeDelta(bytes);
      // Deltas from before the snapshot remain in the file until it is next written.
      if (delta.baseVersion() == image.getVersion()) {
        image = image.apply(delta);
        appliedDeltas.addDeltas(bytes);
      }
    }
    return new StoredMetadata(image, appliedDeltas.build());
  }
}
