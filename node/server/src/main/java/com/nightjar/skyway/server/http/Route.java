package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.api.StubPageAnswer;
import com.nightjar.skyway.api.SuspensionJson;
import com.nightjar.skyway.server.request.WriteCall;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The endpoints, with their query parameters. In a path, {@code {id}} stands for one segment. */
enum Route {
  SUBMIT_PLAN("POST", "/v1/plans", "wait_ms", "resent"),
  GET_OCCUPANCY("POST", "/v1/occupancy", "consistency"),
  CHECK_PLAN("POST", "/v1/plans/check", "consistency"),
  GET_PLAN("GET", "/v1/plans/{id}", "consistency"),
  EXPLAIN_PLAN("GET", "/v1/plans/{id}/explanation", "consistency"),
  GET_CERTIFICATE("GET", "/v1/plans/{id}/certificate", "consistency"),
  GET_PLAN_ORDER("GET", "/v1/plans/{id}/order", "consistency"),
  LIST_PLANS(
      "GET",
      "/v1/plans",
      "after",
      "limit",
      "status",
      "include",
      "operator",
      "reference",
      "reference_prefix",
      "near",
      "active",
      "start",
      "end",
      "filed_from",
      "filed_to",
      "retained",
      "changes",
      "consistency"),
  LIST_ACTIVE_PLANS("POST", "/v1/active-plans", "after", "limit", "kind", "consistency"),
  FIND_ALTERNATIVES("POST", "/v1/plans/alternatives", "max_delay_seconds", "consistency"),
  GET_CLEARANCE("GET", "/v1/plans/{id}/clearance"),
  AMEND_PLAN("POST", "/v1/plans/{id}/amend", "wait_ms", "resent"),
  REVIEW_PLAN("POST", "/v1/plans/{id}/review", "resent"),
  CHECK_REVISION("POST", "/v1/plans/{id}/review/check"),
  CLOSE_AREA("POST", "/v1/closures", "as_of", "resent"),
  GET_CLOSURE("GET", "/v1/closures/{id}"),
  SYNC_ZONES("POST", "/v1/zones/sync"),
  SUBMIT_FLIGHT("POST", "/v1/flights", "wait_ms", "resent", "max_delay_seconds"),
  SUBMIT_FLIGHTS("POST", "/v1/flights/batch", "wait_ms", "resent", "max_delay_seconds"),
  CONVERT_FLIGHT("POST", "/v1/flights/convert"),
  LIST_AREA_HISTORY("POST", "/v1/inquiry", "after", "limit", "held", "retained", "consistency"),
  LIST_QUARANTINE("GET", "/v1/quarantine", "after", "limit", "consistency"),
  LIST_STUBS("GET", StubPageAnswer.PATH, "after"),
  GET_FEED("GET", "/v1/feed", "after", "consistency"),
  GET_STATE("GET", "/v1/state", "consistency"),
  GET_AIRSPACE("GET", "/v1/airspace", "version", "time", "consistency"),
  GET_CONFIGURATION("GET", "/v1/configuration", "consistency", "after_version", "cells"),
  LIST_VIOLATIONS("POST", "/v1/configuration/violations", "consistency"),
  GET_ROUTING("POST", "/v1/routing"),
  GET_CLUSTER("GET", "/v1/cluster"),
  GET_CLUSTER_STATUS("GET", "/v1/cluster/status"),
  GET_USAGE("GET", "/v1/cluster/usage", "seconds", "limit"),
  GET_LAYOUTS("GET", LayoutStep.PATH),
  RUN_LAYOUT_STEP("POST", LayoutStep.PATH),
  GET_LAYOUT_PROGRESS("GET", LayoutStep.PATH + "/progress"),
  GET_IDENTITY("GET", "/v1/identity"),
  GET_GRID("GET", "/v1/grid", "center", "rings"),
  GET_STATUS("GET", "/v1/status"),
  GET_SUSPENSIONS("GET", SuspensionJson.PATH),
  ADD_SUSPENSION("POST", SuspensionJson.PATH),
  GET_RECOVERY("GET", "/v1/recovery"),
  SUBMIT_STATEMENT("POST", "/v1/recovery"),
  GET_HEALTH("GET", "/v1/health"),
  GET_LIVENESS("GET", "/v1/live"),
  GET_METRICS("GET", "/metrics");

  static final List<Route> ALL = List.of(values());
  private static final String ID_PLACEHOLDER = "{id}";

  private final String method;
  private final String template;
  private final String prefix;
  private final boolean requiresAdmission;
  private final @Nullable WriteCall writeCall;

  /** What follows the id, or null if the path has none. */
  private final @Nullable String suffix;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> parameterNames;

  Route(String method, String template, String... parameterNames) {
    this.method = method;
    this.template = template;
    writeCall = WriteCall.findByRoute(method, template);
    requiresAdmission =
        Stream.of("/v1/cluster", "/v1/status", "/v1/recovery", "/metrics")
            .noneMatch(template::startsWith);
    this.parameterNames = List.of(parameterNames);
    int idIndex = template.indexOf(ID_PLACEHOLDER);
    prefix = idIndex < 0 ? template : template.substring(0, idIndex);
    suffix = idIndex < 0 ? null : template.substring(idIndex + ID_PLACEHOLDER.length());
  }

  String getMethod() {
    return method;
  }

  /** Returns whether a request waits for its operator's turn. Monitoring and control do not. */
  boolean requiresAdmission() {
    return requiresAdmission;
  }

  String getTemplate() {
    return template;
  }

  List<String> getParameterNames() {
    return parameterNames;
  }

  boolean isSubmission() {
    return writeCall != null && writeCall.isSubmission();
  }

  boolean isWrite() {
    return writeCall != null;
  }

  boolean matchesPath(String path) {
    if (suffix == null) {
      return path.equals(template);
    }
    return path.length() > prefix.length() + suffix.length()
        && path.startsWith(prefix)
        && path.endsWith(suffix)
        && getIdSegment(path).indexOf('/') < 0;
  }

  String getIdSegment(String path) {
    return path.substring(prefix.length(), path.length() - Objects.requireNonNull(suffix).length());
  }
}
