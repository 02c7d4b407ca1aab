package com.nightjar.skyway.replica.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ResponseHandlers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class TaskQueueTest {
  private final List<String> operators = new ArrayList<>();
  private final List<RequestException> errors = new ArrayList<>();
  private long nowMicros;
  private final TaskQueue tasks = new TaskQueue(() -> nowMicros);

  @Test
  void runsLongTasksInTurnsWithinQuarterOfThreadAndRefusesBacklog() {
    for (int count = 0; count < 1000; count++) {
      addLongTask("acme");
    }
    addLongTask("rival");

    while (tasks.getCount() > 0) {
      tasks.runTasks();
      nowMicros += tasks.hasDueTask() ? 0 : 1000;
    }

    assertThat(operators).hasSizeBetween(10, 12).startsWith("acme", "acme", "rival");
    assertThat(errors)
        .hasSize(1001 - operators.size())
        .allMatch(error -> error.getCode() == ErrorCode.OVERLOADED);
  }

  @Test
  void endsStepByElapsedTime() {
    for (int count = 0; count < 100; count++) {
      tasks.addTask(() -> nowMicros += 1000);
    }

    tasks.runTasks();

    assertThat(tasks.getCount()).isEqualTo(95);
    assertThat(tasks.hasDueTask()).isTrue();
  }

  private void addLongTask(String operator) {
    tasks.runLongTask(
        operator,
        () -> {
          nowMicros += 100_000;
          operators.add(operator);
        },
        ResponseHandlers.createHandler(_ -> {}, errors::add));
  }
}
