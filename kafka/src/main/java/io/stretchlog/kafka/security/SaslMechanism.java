package io.stretchlog.kafka.security;

import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A SASL mechanism that a listener offers.
 *
 * @param executor evaluates the tokens; a worker, if that is too slow for the event loop
 */
record SaslMechanism(Supplier<SaslExchange> exchangeFactory, Executor executor) {}
