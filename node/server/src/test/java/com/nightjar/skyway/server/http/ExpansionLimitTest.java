package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.service.ApiServices;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small body with H3 parents can stand for megabytes of cells. */
@Timeout(60)
final class ExpansionLimitTest {
  /** Its children take 0.9 MiB. */
  private static final CellSet PARENT = CellSet.of(Cells.H3.cellToParent(TestServer.CELL, 3));

  private final CompletableFuture<String> answer = new CompletableFuture<>();
  private final List<CompletableFuture<String>> requests = new ArrayList<>();

  @Test
  void chargesExpandedCellsToOperatorUntilRequestEnds() throws Exception {
    try (TestServer server = TestServer.startInsecure();
        ApiServices services = server.createServices()) {
      for (int count = 0; count < 72; count++) {
        expandCells(services, "acme").join();
      }

      assertThatThrownBy(expandCells(services, "acme")::join).hasMessageContaining("H3 parents");
      expandCells(services, "bolt").join();

      answer.complete("");
      requests.forEach(request -> request.exceptionally(_ -> "").join());
      assertThat(expandCells(services, "acme").join().size()).isEqualTo(117_649);
    }
  }

  /** Yields the cells of a request that then waits for {@link #answer}. */
  private CompletableFuture<CellSet> expandCells(ApiServices services, String operator) {
    CompletableFuture<CellSet> cells = new CompletableFuture<>();
    CompletableFuture<String> request =
        services.startLargeRequest(
            new RequestContext(
                new Caller(operator, Set.of(Scope.PLANS), Instant.MAX),
                0,
                Runnable::run,
                System.nanoTime()),
            false,
            0,
            () -> {
              cells.complete(new CellExpander().expandArea(PARENT, 9));
              return answer;
            });
    requests.add(request);
    var _ = request.exceptionally(failure -> String.valueOf(cells.completeExceptionally(failure)));
    return cells;
  }
}
