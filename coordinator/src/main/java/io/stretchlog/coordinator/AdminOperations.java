package io.stretchlog.coordinator;

import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;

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
    runtime.respondAfterConfirmation(
        call, new DeleteGroupsResponseData().setResults(result.response()));
  }

  static void deleteOffsets(ShardRuntime runtime, ShardCall call) {
    var result =
        runtime
            .getShard()
            .deleteOffsets(call.getContext(), call.decodeBody(new OffsetDeleteRequestData()));
    runtime.write(result);
    runtime.respondAfterConfirmation(call, result.response());
  }
}
