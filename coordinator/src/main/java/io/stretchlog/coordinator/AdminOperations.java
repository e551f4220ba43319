package io.stretchlog.coordinator;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.Errors;

/** Executes group administration requests on a shard's coordinator. */
final class AdminOperations {
  private AdminOperations() {}

  static void describeClassicGroups(ShardRuntime runtime, ShardCall call) {
    List<String> groupIds = call.decodeBody(new DescribeGroupsRequestData()).groups();
    var groups =
        runtime.getShard().describeGroups(call.getContext(), groupIds, ShardRuntime.LATEST_STATE);
    runtime.respondToRead(call, new DescribeGroupsResponseData().setGroups(groups));
  }

  static void describeConsumerGroups(ShardRuntime runtime, ShardCall call) {
    List<String> groupIds = call.decodeBody(new ConsumerGroupDescribeRequestData()).groupIds();
    var groups = runtime.getShard().consumerGroupDescribe(groupIds, ShardRuntime.LATEST_STATE);
    runtime.respondToRead(call, new ConsumerGroupDescribeResponseData().setGroups(groups));
  }

  static void listGroups(ShardRuntime runtime, ShardCall call) {
    ListGroupsRequestData request = call.decodeBody(new ListGroupsRequestData());
    var groups =
        runtime
            .getShard()
            .listGroups(request.statesFilter(), request.typesFilter(), ShardRuntime.LATEST_STATE);
    runtime.respondToRead(call, new ListGroupsResponseData().setGroups(groups));
  }

  static void deleteGroups(ShardRuntime runtime, ShardCall call) {
    List<String> groupIds = call.decodeBody(new DeleteGroupsRequestData()).groupsNames();
    var result = runtime.getShard().deleteGroups(call.getContext(), groupIds);
    runtime.write(result);
    // A group that has only pending offsets is unknown to the library after a load.
    Set<Short> absenceCodes = Set.of(Errors.NONE.code(), Errors.GROUP_ID_NOT_FOUND.code());
    runtime
        .deletePendingOffsets((key, _) -> {
          var group = result.response().find(key.group());
          return group != null && absenceCodes.contains(group.errorCode());
        })
        .forEach(groupId -> result.response().find(groupId).setErrorCode(Errors.NONE.code()));
    runtime.respondAfterConfirmation(
        call, new DeleteGroupsResponseData().setResults(result.response()));
  }

  static void deleteOffsets(ShardRuntime runtime, ShardCall call) {
    OffsetDeleteRequestData request = call.decodeBody(new OffsetDeleteRequestData());
    var result = runtime.getShard().deleteOffsets(call.getContext(), request);
    runtime.write(result);
    runtime.deletePendingOffsets((key, _) -> {
      var topic = result.response().topics().find(key.topic());
      var partition = topic == null ? null : topic.partitions().find(key.partition());
      return key.group().equals(request.groupId())
          && partition != null
          && partition.errorCode() == Errors.NONE.code();
    });
    runtime.respondAfterConfirmation(call, result.response());
  }
}
