package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.AuthorizedOperations;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionTransactions.OrphanOutcome;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.Errors;

/**
 * WriteTxnMarkers, for {@code kafka-transactions abort}. It runs a partition's orphan check at
 * once. A commit, or the abort of a transaction that its coordinator lists, would break atomicity.
 */
record MarkerHandler(ClusterView view, PartitionClient partitions) implements RequestHandler {
  @Override
  public void handle(KafkaRequest request) {
    AuthorizedOperations.requireClusterOperation(request, AclOperation.ALTER);
    var response = new WriteTxnMarkersResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForPartitions(request, response);
    for (WritableTxnMarker marker :
        ((WriteTxnMarkersRequestData) request.getBody().data()).markers()) {
      var markerResult = new WritableTxnMarkerResult().setProducerId(marker.producerId());
      response.markers().add(markerResult);
      for (WritableTxnMarkerTopic topic : marker.topics()) {
        TopicRoute route = view.findTopic(topic.name());
        var topicResult = new WritableTxnMarkerTopicResult().setName(topic.name());
        markerResult.topics().add(topicResult);
        for (int index : topic.partitionIndexes()) {
          var result = new WritableTxnMarkerPartitionResult().setPartitionIndex(index);
          topicResult.partitions().add(result);
          long groupId = route == null ? TopicRoute.NO_GROUP : route.getGroupId(index);
          if (groupId == TopicRoute.NO_GROUP) {
            result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
          } else if (marker.transactionResult()) {
            result.setErrorCode(Errors.INVALID_REQUEST.code());
          } else {
            assembler.addPart(done -> abortOrphan(groupId, marker, result, done));
          }
        }
      }
    }
    assembler.startParts();
  }

  private void abortOrphan(
      long groupId,
      WritableTxnMarker marker,
      WritableTxnMarkerPartitionResult result,
      Runnable done) {
    long producerId = marker.producerId();
    short epoch = marker.producerEpoch();
    partitions.<OrphanOutcome>queryPartition(
        groupId,
        (owner, responder) ->
            owner.getTransactions().resolveOrphan(groupId, producerId, epoch, responder),
        outcome -> {
          Errors error =
              switch (outcome) {
                case ENDED -> Errors.NONE;
                case LISTED, DECIDED -> Errors.INVALID_TXN_STATE;
                case UNAVAILABLE -> Errors.NOT_LEADER_OR_FOLLOWER;
              };
          result.setErrorCode(error.code());
          done.run();
        });
  }
}
