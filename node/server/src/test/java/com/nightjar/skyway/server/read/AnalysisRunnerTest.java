package com.nightjar.skyway.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
final class AnalysisRunnerTest {
  @Test
  void runsOneAnalysisOfAccountAtATimeAndDropsClosedRequest() throws Exception {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    try {
      AnalysisRunner runner =
          new AnalysisRunner(new ReadScheduler(thread, System::nanoTime, () -> 0), thread);
      BufferBudget.Lease lease = new BufferBudget().createLease();
      CompletableFuture<String> input = new CompletableFuture<>();
      var first =
          runner.runAnalysis(
              new RequestContext(Caller.UNRESTRICTED, 0, thread, 0), () -> input, String::length);
      var second =
          runner.runAnalysis(
              new RequestContext(Caller.UNRESTRICTED, 0, thread, 0, lease, null),
              () -> CompletableFuture.completedFuture("b"),
              String::length);
      var otherOperatorResult =
          runner.runAnalysis(
              new RequestContext(Caller.UNRESTRICTED, 0, thread, Consistency.DEFAULT, "bolt"),
              () -> CompletableFuture.completedFuture("c"),
              String::length);
      assertThat(otherOperatorResult.get()).isOne();

      lease.close();
      input.complete("a");

      assertThat(first.get()).isOne();
      assertThatThrownBy(second::get).hasMessageContaining("closed the request");
    } finally {
      thread.shutdownNow();
    }
  }
}
