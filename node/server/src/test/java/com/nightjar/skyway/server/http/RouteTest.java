package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RouteTest {
  @Test
  void exemptsOnlyMonitoringAndControlFromAdmission() {
    assertThat(Route.ALL)
        .filteredOn(route -> !route.requiresAdmission())
        .containsExactlyInAnyOrder(
            Route.GET_CLUSTER,
            Route.GET_CLUSTER_STATUS,
            Route.GET_USAGE,
            Route.GET_LAYOUTS,
            Route.RUN_LAYOUT_STEP,
            Route.GET_LAYOUT_PROGRESS,
            Route.GET_STATUS,
            Route.GET_RECOVERY,
            Route.SUBMIT_STATEMENT,
            Route.GET_METRICS);
  }
}
