package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.storage.CorruptDataException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confines the failure of a computation to its request. The computation must change no state that
 * outlives the request, and must call no handler, partition or engine.
 */
public final class ReadOnlyGuard {
  private final Consumer<RuntimeException> reportDefect;

  public ReadOnlyGuard(Consumer<RuntimeException> reportDefect) {
    this.reportDefect = reportDefect;
  }

  /**
   * Returns the result of {@code computation}, or raises {@link RequestException}. Damaged data and
   * I/O errors pass, because they must stop the node.
   */
  public <T extends @Nullable Object> T computeValue(Supplier<T> computation) {
    try {
      return computation.get();
    } catch (RequestException
        | CorruptDataException
        | MalformedDataException
        | UncheckedIOException exception) {
      throw exception;
    } catch (RuntimeException defect) {
      reportDefect.accept(defect);
      throw new RequestException(ErrorCode.UNAVAILABLE, "internal error; see the node's log");
    }
  }

  /**
   * Calls either {@code onResult} with the result of {@code computation}, or {@code errorHandler}.
   */
  public <T> void runComputation(
      Supplier<T> computation, Consumer<T> onResult, ResponseHandler<?> errorHandler) {
    T result;
    try {
      result = computeValue(computation);
    } catch (RequestException error) {
      errorHandler.onError(error);
      return;
    }
    onResult.accept(result);
  }
}
