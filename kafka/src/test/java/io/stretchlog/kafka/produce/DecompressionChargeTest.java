package io.stretchlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.transport.netty.NettyEventLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DecompressionChargeTest {
  @AutoClose private final NettyEventLoop loop = NettyEventLoop.start("test", _ -> {});

  @Test
  void pauseOfTheProcessIsNotCharged() {
    List<Integer> pausesMillis = new ArrayList<>();
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("pause")
                ? pausesMillis.add((Integer) arguments[0])
                : ((Supplier<?>) arguments[1]).get();
    var connection =
        (Connection)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Connection.class}, handler);

    new DecompressionPacer(loop)
        .recordRequest(
            connection, 3_000, 60_000_000, loop.nanoTime() - TimeUnit.SECONDS.toNanos(30));

    assertThat(pausesMillis).containsExactly(300);
  }
}
