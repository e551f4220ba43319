package io.stretchlog.kafka.network;

import io.stretchlog.kafka.loop.CoreLink;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Lets the client loops use the core loop's {@link ProduceWindow}. While that is open, they admit
 * requests themselves and report them afterwards. Otherwise a connection queues there for its turn.
 */
final class SharedProduceWindow {
  private final ProduceWindow window;

  /** The bytes that client loops have admitted, and the core loop has not charged yet. */
  private final AtomicLong unchargedBytes = new AtomicLong();

  /** {@link ProduceWindow#getOpenBytes} after the core loop's last call. */
  private volatile long openBytes;

  SharedProduceWindow(ProduceWindow window) {
    this.window = window;
    openBytes = window.getOpenBytes();
  }

  /**
   * Creates the flow of a connection.
   *
   * @param onTurn should repeat the refused acquisition
   * @param turnBytes the size of the requests that the connection would start in one turn
   * @param isOpen whether the connection can still use a turn; called on the core loop
   */
  Flow createFlow(CoreLink link, Runnable onTurn, IntSupplier turnBytes, BooleanSupplier isOpen) {
    return new Flow(link, onTurn, turnBytes, isOpen);
  }

  /** Call it on the core loop. */
  long getInFlightBytes() {
    return window.getInFlightBytes() + unchargedBytes.get();
  }

  private void publishOpenBytes() {
    openBytes = window.getOpenBytes();
  }

  /** The requests of one connection. Its methods are called on that connection's loop. */
  final class Flow {
    private final CoreLink link;
    private final Runnable onTurn;
    private final IntSupplier turnBytes;
    private final BooleanSupplier isOpen;
    private final ProduceWindow.Flow coreFlow;

    /** What the core loop has charged for the present turn, and no request has used yet. */
    private int grantedBytes;

    private boolean awaitsGrant;

    /** Confined to the core loop. */
    private int requestedBytes;

    private Flow(CoreLink link, Runnable onTurn, IntSupplier turnBytes, BooleanSupplier isOpen) {
      this.isOpen = isOpen;
      this.link = link;
      this.onTurn = onTurn;
      this.turnBytes = turnBytes;
      coreFlow = window.createFlow(link.isDirect() ? onTurn : this::acquireOnCore);
    }

    /** Charges {@code bytes} to the window, or queues this flow and returns false. */
    boolean tryAcquireBytes(int bytes) {
      if (link.isDirect()) {
        return coreFlow.tryAcquireBytes(bytes);
      }
      if (grantedBytes >= bytes) {
        grantedBytes -= bytes;
        return true;
      }
      if (awaitsGrant) {
        return false;
      }
      // In this order, a concurrent charge counts twice instead of not at all.
      if (unchargedBytes.get() < openBytes) {
        unchargedBytes.addAndGet(bytes);
        link.runOnCore(() -> chargeOnCore(bytes));
        return true;
      }
      awaitsGrant = true;
      int wholeTurnBytes = Math.max(bytes, turnBytes.getAsInt());
      link.runOnCore(() -> {
        requestedBytes = wholeTurnBytes;
        acquireOnCore();
      });
      return false;
    }

    private void chargeOnCore(int bytes) {
      window.chargeBytes(bytes);
      publishOpenBytes();
      unchargedBytes.addAndGet(-bytes);
    }

    private void acquireOnCore() {
      int bytes = requestedBytes;
      // A grant to a closed connection would hold the tokens until its refund arrives. Under a low
      // rate, clients time out faster than such round trips complete.
      if (isOpen.getAsBoolean() && coreFlow.tryAcquireBytes(bytes)) {
        link.runOnClientLoop(() -> useGrant(bytes));
      }
      publishOpenBytes();
    }

    private void useGrant(int bytes) {
      awaitsGrant = false;
      grantedBytes = bytes;
      onTurn.run();
      int unusedBytes = grantedBytes;
      grantedBytes = 0;
      if (unusedBytes > 0) {
        changeWindow(() -> window.refundBytes(unusedBytes));
      }
    }

    /** See {@link ProduceWindow#createAdmission}. */
    ProduceWindow.Admission createAdmission(int bytes) {
      return window.createAdmission(bytes);
    }

    /** See {@link ProduceWindow#extendAdmission}. */
    void extendAdmission(ProduceWindow.Admission admission, int bytes) {
      changeWindow(() -> window.extendAdmission(admission, bytes));
    }

    void releaseBytes(ProduceWindow.Admission admission) {
      changeWindow(() -> window.releaseBytes(admission));
    }

    /** See {@link ProduceWindow#excludeHeldRequest}. */
    void excludeHeldRequest(ProduceWindow.Admission admission) {
      changeWindow(() -> window.excludeHeldRequest(admission));
    }

    private void changeWindow(Runnable change) {
      if (link.isDirect()) {
        change.run();
      } else {
        link.runOnCore(() -> {
          change.run();
          publishOpenBytes();
        });
      }
    }
  }
}
