package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.server.maintenance.History;
import java.io.IOException;
import java.util.function.Consumer;

/** Passes plans on, and reports their number at intervals. */
final class ProgressVisitor implements History.Visitor {
  private static final long PLANS_PER_REPORT = 1_000_000;

  private final String action;
  private final Consumer<String> progress;
  private final History.Visitor visitor;
  private long planCount;

  ProgressVisitor(String action, Consumer<String> progress, History.Visitor visitor) {
    this.action = action;
    this.progress = progress;
    this.visitor = visitor;
  }

  @Override
  public void visitPlan(DecidedPlan plan) throws IOException {
    visitor.visitPlan(plan);
    if (++planCount % PLANS_PER_REPORT == 0) {
      progress.accept(
          "%s %d plans, filed through %s"
              .formatted(action, planCount, ListedPlan.convertMicros(plan.getFiledMicros())));
    }
  }
}
