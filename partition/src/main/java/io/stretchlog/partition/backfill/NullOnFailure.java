package io.stretchlog.partition.backfill;

import io.stretchlog.transport.RpcCallback;
import io.stretchlog.transport.RpcFailure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An RPC callback for idempotent requests, where the kind of failure does not matter. */
public record NullOnFailure<R>(Consumer<@Nullable R> callback) implements RpcCallback<R> {
  @Override
  public void onResponse(R response) {
    callback.accept(response);
  }

  @Override
  public void onFailure(RpcFailure failure) {
    callback.accept(null);
  }
}
