package io.stretchlog.kafka.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * The APIs that a broker serves. ApiVersions advertises exactly these. Filled before the listener
 * starts and read-only afterwards.
 */
public final class ApiRegistry {
  /** How a request relates to its neighbours on one connection. */
  public enum Ordering {
    /** Starts after all earlier requests have been answered, and delays all later ones. */
    EXCLUSIVE,
    /** Starts in arrival order, without waiting for the answers to earlier pipelined requests. */
    PIPELINED,
    /** Starts after all earlier requests have been answered, but does not delay pipelined ones. */
    DEFERRED
  }

  /** One served API and its inclusive version range. */
  public record Api(
      ApiKeys key, short minVersion, short maxVersion, Ordering ordering, RequestHandler handler) {
    public boolean supportsVersion(short version) {
      return version >= minVersion && version <= maxVersion;
    }
  }

  private final Map<ApiKeys, Api> apis = new EnumMap<>(ApiKeys.class);
  private final List<UnaryOperator<RequestHandler>> commonDecorators = new ArrayList<>();
  private @Nullable RequestHandler transactionalInitHandler;
  private final List<Consumer<Api>> registrationListeners = new ArrayList<>();

  /** Registers every stable version of an {@link Ordering#EXCLUSIVE} API. */
  public void register(ApiKeys key, RequestHandler handler) {
    register(key, Ordering.EXCLUSIVE, handler);
  }

  /** Registers every stable version of an API. */
  public void register(ApiKeys key, Ordering ordering, RequestHandler handler) {
    register(key, key.oldestVersion(), key.latestVersion(false), ordering, handler);
  }

  public void register(
      ApiKeys key, int minVersion, int maxVersion, Ordering ordering, RequestHandler handler) {
    Api api = new Api(key, (short) minVersion, (short) maxVersion, ordering, handler);
    if (apis.putIfAbsent(key, api) != null) {
      throw new IllegalStateException("API " + key + " already has a handler");
    }
    commonDecorators.forEach(decorator -> decorateHandler(key, decorator));
    registrationListeners.forEach(listener -> listener.accept(api));
  }

  /** Serves every present and future API of {@code source} with {@code relay}. */
  public void registerRelay(ApiRegistry source, RequestHandler relay) {
    Consumer<Api> listener =
        api -> register(api.key(), api.minVersion(), api.maxVersion(), api.ordering(), relay);
    source.getApis().forEach(listener);
    source.registrationListeners.add(listener);
  }

  /** Applies {@code decorator} to every API, also to those that are registered later. */
  public void decorateAllHandlers(UnaryOperator<RequestHandler> decorator) {
    commonDecorators.add(decorator);
    apis.keySet().forEach(key -> decorateHandler(key, decorator));
  }

  /** Replaces the handler of a registered API by the result of {@code decorator}. */
  public void decorateHandler(ApiKeys key, UnaryOperator<RequestHandler> decorator) {
    Api api = Objects.requireNonNull(apis.get(key), () -> "API " + key + " has no handler");
    apis.put(
        key,
        new Api(
            key,
            api.minVersion(),
            api.maxVersion(),
            api.ordering(),
            decorator.apply(api.handler())));
  }

  /** Sets the handler of those InitProducerId requests that have a transactional id. */
  public void setTransactionalInitHandler(RequestHandler handler) {
    transactionalInitHandler = handler;
  }

  public @Nullable RequestHandler findTransactionalInitHandler() {
    return transactionalInitHandler;
  }

  public @Nullable Api findApi(ApiKeys key) {
    return apis.get(key);
  }

  public Collection<Api> getApis() {
    return Collections.unmodifiableCollection(apis.values());
  }
}
