package io.stretchlog.partition;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.producer.ProducerState;
import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import org.jspecify.annotations.Nullable;

/**
 * What a replica knows of one producer, from its table and its archive.
 *
 * @param lastBatch has the error UNKNOWN_PRODUCER_ID only if the whole archive was searched
 * @param state empty with any error, and from a replica that has never had an archive
 * @param searchedOffset the end offset of the archive at which the result holds
 */
record ProducerLookup(ProducerBatch lastBatch, ByteString state, long searchedOffset) {
  static final ProducerLookup UNAVAILABLE =
      new ProducerLookup(
          ProducerBatch.createFailure(PartitionError.UNAVAILABLE), ByteString.EMPTY, 0);

  static ProducerLookup createForState(byte @Nullable [] encodedState, long searchedOffset) {
    if (encodedState == null) {
      return new ProducerLookup(
          ProducerBatch.createFailure(PartitionError.UNKNOWN_PRODUCER_ID),
          ByteString.EMPTY,
          searchedOffset);
    }
    ProducerState state = new ProducerState().decodeState(encodedState);
    return new ProducerLookup(
        new ProducerBatch(
            PartitionError.NONE, state.getLastFirstSequence(), state.getLastBaseOffset()),
        ByteString.copyFrom(encodedState),
        searchedOffset);
  }

  static ProducerLookup decodeResponse(@Nullable ReplicaResponse response) {
    if (response == null) {
      return UNAVAILABLE;
    }
    if (!response.hasLastBatchSequence()) {
      return createForState(null, response.getSearchedOffset());
    }
    return new ProducerLookup(
        new ProducerBatch(
            PartitionError.NONE, response.getLastBatchSequence(), response.getLastBatchOffset()),
        response.getProducerState(),
        response.getSearchedOffset());
  }

  ReplicaResponse encodeResponse(ReplicaResponse.Builder response) {
    if (lastBatch.error() == PartitionError.NONE) {
      response
          .setLastBatchSequence(lastBatch.firstSequence())
          .setLastBatchOffset(lastBatch.baseOffset());
    } else if (isUnavailable()) {
      response.setError(PartitionError.UNAVAILABLE.ordinal());
    }
    if (searchedOffset > 0) {
      response.setProducerState(state).setSearchedOffset(searchedOffset);
    }
    return response.build();
  }

  boolean isUnavailable() {
    return lastBatch.error() == PartitionError.UNAVAILABLE;
  }
}
