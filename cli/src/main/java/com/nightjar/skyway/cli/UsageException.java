package com.nightjar.skyway.cli;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.util.function.Supplier;

/** A command's arguments are wrong, whatever the cluster and the files hold. */
public final class UsageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UsageException(String format, Object... arguments) {
    super(format.formatted(arguments));
  }

  /** Returns the value of {@code parser}, whose {@link RequestException} is wrong usage. */
  public static <T> T parseArgument(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (RequestException error) {
      throw new UsageException("%s", String.valueOf(error.getMessage()));
    }
  }

  public static PlanId parseId(String text) {
    return parseArgument(() -> PlanId.parseId(text));
  }

  public static void requireRange(String optionName, long value, long min, long max) {
    var _ =
        parseArgument(() -> {
          PlanValidator.requireRange(optionName, value, min, max);
          return value;
        });
  }
}
