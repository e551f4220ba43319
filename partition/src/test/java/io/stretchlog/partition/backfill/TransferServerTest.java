package io.stretchlog.partition.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferResponse;
import io.stretchlog.replication.TestCluster;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class TransferServerTest {
  @Test
  void batchesAboveTheRequestedSizeStayWithinTheMemoryLimit() {
    TestCluster cluster = new TestCluster(1, 1);
    cluster.startAll(_ -> {});
    List<Consumer<CopyResponse>> reads = new ArrayList<>();
    TransferServer server =
        new TransferServer(
            cluster.getNode(1).loop(), (_, _, callback) -> reads.add(callback), () -> false);
    TransferRequest request =
        TransferRequest.newBuilder().setStage(CopyRequest.newBuilder().setMaxBytes(1)).build();
    List<TransferResponse> headers = new ArrayList<>();
    for (int count = 0; count < 16; count++) {
      server.onRequest(cluster.getNode(1).transport().getLocalNode(), request, headers::add);
    }
    CopyResponse.Builder response = CopyResponse.newBuilder();
    response
        .addChunksBuilder()
        .addBatches(BatchCodec.encodeBatch(new StoredBatch(0, new byte[7 << 20])));

    reads.forEach(read -> read.accept(response.build()));

    assertThat(headers.stream().mapToInt(TransferResponse::getSize).sum())
        .isBetween(42 << 20, 48 << 20);
  }
}
