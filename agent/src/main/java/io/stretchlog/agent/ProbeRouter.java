package io.stretchlog.agent;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.RpcHandler;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;

/**
 * Splits the controller leader's request among the loops that own its groups, and merges their
 * answers. Each loop has seen every session event that preceded the request.
 */
final class ProbeRouter implements RpcHandler<Wire.AgentRequest, Wire.AgentResponse> {
  private final NodeGroups groups;
  private final Function<Wire.AgentRequest, Wire.AgentResponse.Builder> responseFactory;
  private LongFunction<Wire.ObjectAvailability> objectCheck =
      _ -> Wire.ObjectAvailability.OBJECTS_READABLE;

  /** {@code responseFactory} sets the fields that concern the whole node. */
  ProbeRouter(
      NodeGroups groups, Function<Wire.AgentRequest, Wire.AgentResponse.Builder> responseFactory) {
    this.groups = groups;
    this.responseFactory = responseFactory;
  }

  /** Call it before the first request. */
  void setObjectCheck(LongFunction<Wire.ObjectAvailability> check) {
    objectCheck = check;
  }

  @Override
  public void onRequest(
      NodeInfo peer, Wire.AgentRequest request, Consumer<Wire.AgentResponse> responder) {
    Wire.AgentResponse.Builder response = responseFactory.apply(request);
    groups
        .getLoops()
        .<Wire.AgentResponse>queryAll(
            (loopIndex, onAnswer) -> answerOnLoop(loopIndex, request, onAnswer),
            parts -> {
              parts.forEach(response::mergeFrom);
              responder.accept(response.build());
            });
  }

  private void answerOnLoop(
      int loopIndex, Wire.AgentRequest request, Consumer<Wire.AgentResponse> responder) {
    OwnerLoops loops = groups.getLoops();
    LongPredicate isOwned = groupId -> loops.getTable().getLoopIndex(groupId) == loopIndex;
    new ProbeResponder(loops.getLoop(loopIndex), groups.getGroups(loopIndex), objectCheck)
        .answerProbe(
            request.getCommandsList().stream()
                .filter(command -> isOwned.test(command.getGroupId()))
                .toList(),
            request.getProbeGroupIdsList().stream().filter(isOwned::test).toList(),
            responder);
  }
}
