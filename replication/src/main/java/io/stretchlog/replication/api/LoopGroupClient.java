package io.stretchlog.replication.api;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopMailbox;
import io.stretchlog.transport.PublicationStage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The {@link GroupClient} of a loop that need not own the groups. A proposal that crosses loops
 * gets no {@link OutcomeQuery}.
 */
public final class LoopGroupClient implements GroupClient {
  private record Route(
      Groups owner, LoopMailbox<Runnable> requests, LoopMailbox<Runnable> results) {}

  private record RelayedCallback(LoopMailbox<Runnable> results, ProposalCallback callback)
      implements ProposalCallback {
    @Override
    public void onApplied(long result) {
      results.send(() -> callback.onApplied(result));
    }

    @Override
    public void onFailed(ProposalFailure failure) {
      results.send(() -> callback.onFailed(failure));
    }

    @Override
    public void onLeaderless() {
      results.send(callback::onLeaderless);
    }
  }

  private final LoopTable table;
  private final List<Route> routes = new ArrayList<>();

  /** Creates the client for {@code loop}. May be called on any thread. */
  public LoopGroupClient(EventLoop loop, NodeGroups groups) {
    OwnerLoops loops = groups.getLoops();
    table = loops.getTable();
    for (int index = 0; index < loops.getCount(); index++) {
      EventLoop owner = loops.getLoop(index);
      routes.add(
          new Route(
              groups.getGroups(index),
              LoopMailbox.createForTasks(loop, owner, PublicationStage.REPLICA_LOOPS),
              LoopMailbox.createForTasks(owner, loop, PublicationStage.CLIENT_LOOPS)));
    }
  }

  @Override
  public void propose(long groupId, byte[] command, ProposalCallback callback) {
    Route route = routes.get(table.getLoopIndex(groupId));
    ProposalCallback relay =
        route.results().isDirect() ? callback : new RelayedCallback(route.results(), callback);
    route.requests().send(() -> route.owner().propose(groupId, command, relay));
  }

  @Override
  public void confirmRead(long groupId, Consumer<Boolean> callback) {
    Route route = routes.get(table.getLoopIndex(groupId));
    Consumer<Boolean> relay =
        isConfirmed -> route.results().send(() -> callback.accept(isConfirmed));
    route.requests().send(() -> route.owner().confirmRead(groupId, relay));
  }
}
