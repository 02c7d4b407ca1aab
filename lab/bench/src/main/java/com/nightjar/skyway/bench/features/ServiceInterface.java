package com.nightjar.skyway.bench.features;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.Session;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way to call a node. A call includes encoding the request and decoding the whole answer, and
 * returns what the benchmark needs to check it. All interfaces share one {@link Session}.
 */
public interface ServiceInterface extends AutoCloseable {

  PlanStatus submitPlan(Plan plan) throws IOException, InterruptedException;

  PlanStatus checkPlan(Plan plan) throws IOException, InterruptedException;

  PlanStatus readPlan(PlanId id) throws IOException, InterruptedException;

  /** Returns the number of plans with these labels. */
  int findPlans(String operator, String reference) throws IOException, InterruptedException;

  /** Returns the number of entries. */
  int readOccupancy(AreaRequest area) throws IOException, InterruptedException;

  /** Returns the number of plans, which must fit in one page. */
  int listActivePlans(AreaRequest area) throws IOException, InterruptedException;

  /** Returns the positions in one page of the listing. */
  List<String> listPlans(String after, int limit, boolean includesPlans)
      throws IOException, InterruptedException;

  /** Opens the feed, and returns the position of its {@code planCount}-th plan. */
  String readFeed(String after, int planCount) throws IOException, InterruptedException;

  PlanStatus submitRoute(FlightCoordinates route) throws IOException, InterruptedException;

  /** Returns the number of admitted flights. */
  long submitFlights(List<Plan> flights, Duration maxDelay)
      throws IOException, InterruptedException;

  PlanStatus shiftFlight(PlanId id, Instant asOf, long shiftSeconds)
      throws IOException, InterruptedException;

  PlanStatus closeArea(Plan closure) throws IOException, InterruptedException;

  /** Returns the number of changes, or null if the interface sends no files. */
  @Nullable Integer syncZones(String operator, String source, String file)
      throws IOException, InterruptedException;

  /** Returns the shortest delay at which {@code flight} fits. */
  long findDelaySeconds(Plan flight, Duration maxDelay) throws IOException, InterruptedException;

  /** Returns the number of flights, up to 10,000. */
  int listActiveFlights(String operator, Window window) throws IOException, InterruptedException;

  boolean confirmClearance(PlanId id) throws IOException, InterruptedException;

  /** Returns the number of plans, up to 10,000. */
  int listAreaHistory(AreaRequest area) throws IOException, InterruptedException;

  List<PlanId> listQuarantineQueue() throws IOException, InterruptedException;

  /** Returns the status of {@code revision}. */
  PlanStatus revisePlan(PlanId id, Plan revision) throws IOException, InterruptedException;

  long readAdmittedCount() throws IOException, InterruptedException;

  /** Returns the id in the explanation, or null if the interface has no explanations. */
  @Nullable String explainPlan(PlanId id) throws IOException, InterruptedException;

  @Override
  void close();
}
