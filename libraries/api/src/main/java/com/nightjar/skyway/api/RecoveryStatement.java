package com.nightjar.skyway.api;

import com.nightjar.skyway.model.RequestException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** The body of {@code POST /v1/recovery}: a fact that only an operator can know. */
public sealed interface RecoveryStatement {
  /** The disk of this incarnation is not an old copy, and the missing nodes are stopped. */
  record CurrentDisk(String currentDisk) implements RecoveryStatement {}

  /** No earlier process of this incarnation's node runs, on any machine. */
  record OnlyProcess(String onlyProcess) implements RecoveryStatement {}

  /** The shard group of this incarnation has never run. */
  record NewCluster(String newCluster) implements RecoveryStatement {}

  record CurrentTime(Instant currentTime) implements RecoveryStatement {}

  static RecoveryStatement readStatement(JsonInput input) throws IOException {
    List<String> fieldNames =
        List.of("current_disk", "only_process", "new_cluster", "current_time");
    JsonInput.Fields fields = input.startObject(fieldNames);
    if (fields.advanceField()) {
      RecoveryStatement statement =
          switch (fields.getName()) {
            case "current_disk" -> new CurrentDisk(input.readString());
            case "only_process" -> new OnlyProcess(input.readString());
            case "new_cluster" -> new NewCluster(input.readString());
            case "current_time" -> new CurrentTime(Instant.EPOCH.plusNanos(input.readTimeNanos()));
            default -> throw fields.createUnhandled();
          };
      if (!fields.advanceField()) {
        return statement;
      }
    }
    throw RequestException.createInvalid("the statement needs exactly one of %s", fieldNames);
  }
}
