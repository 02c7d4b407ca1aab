package com.nightjar.skyway.server.security;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sender of a request, and the authorization rules of every endpoint.
 *
 * @param operator the token's subject, or null in an insecure cluster
 * @param issueTime when the token was issued, or the epoch if it does not say
 * @param accessCheck raises {@link RequestException} once the caller has lost its rights
 */
public record Caller(
    @Nullable String operator,
    Set<Scope> scopes,
    Instant expiry,
    Instant issueTime,
    Runnable accessCheck) {
  /** Every caller of an insecure cluster. */
  public static final Caller UNRESTRICTED =
      new Caller(null, EnumSet.allOf(Scope.class), Instant.MAX);

  /** Creates a caller whose rights are not checked again. */
  public Caller(@Nullable String operator, Set<Scope> scopes, Instant expiry) {
    this(operator, scopes, expiry, Instant.EPOCH, () -> {});
  }

  Caller withAccessCheck(Runnable check) {
    return new Caller(operator, scopes, expiry, issueTime, check);
  }

  Caller withIssueTime(Instant time) {
    return new Caller(operator, scopes, expiry, time, accessCheck);
  }

  /** Returns the caller of a dry run. The authority may try whatever it can file as a revision. */
  public Caller withDryRunScopes() {
    if (!isAuthority()) {
      return this;
    }
    Set<Scope> dryRunScopes = EnumSet.of(Scope.PLANS, Scope.CONSTRAINTS);
    dryRunScopes.addAll(scopes);
    return new Caller(operator, dryRunScopes, expiry, issueTime, accessCheck);
  }

  public boolean isAuthority() {
    return scopes.contains(Scope.AUTHORITY);
  }

  /** Returns whether the caller may read every operator's plans. */
  public boolean mayReadAll() {
    return isAuthority() || scopes.contains(Scope.READ);
  }

  /** Returns whether the caller may read every change of the configuration. */
  public boolean mayReadConfiguration() {
    return mayReadAll() || scopes.contains(Scope.CONFIGURATION);
  }

  /** Returns whether the caller may file, read and replace the flights of its own operator. */
  public boolean mayManageFlights() {
    return scopes.contains(Scope.PLANS) || scopes.contains(Scope.EMERGENCY);
  }

  /** Returns whether the caller may read the whole of {@code plan}. */
  public boolean mayRead(DecidedPlan plan) {
    return mayReadAll() || mayManage(plan);
  }

  /** Checks everything about filing {@code plan} except its targets. */
  public void authorizeFiling(Plan plan) {
    requireSubject(plan.operator());
    requireScope(
        plan.options().change() == null || scopes.contains(Scope.CONFIGURATION),
        Scope.CONFIGURATION,
        "change");
    requireScope(plan.reservations().isEmpty() || mayManageFlights(), Scope.PLANS, "reservations");
    requireScope(!plan.isContingency() || mayManageFlights(), Scope.PLANS, "contingency_for");
    requireScope(
        plan.constraints().isEmpty() || plan.isContingency() || scopes.contains(Scope.CONSTRAINTS),
        Scope.CONSTRAINTS,
        "constraints");
    requireScope(
        plan.replaces().isEmpty() || isAuthority() || mayOwnPlans(), Scope.PLANS, "replaces");
    requireScope(
        !plan.isEmergency() || isAuthority() || scopes.contains(Scope.EMERGENCY),
        Scope.EMERGENCY,
        "emergency");
  }

  /** Checks that the caller may file and replace the constraints of {@code owner}. */
  public void authorizeConstraints(String owner) {
    requireSubject(owner);
    requireScope(scopes.contains(Scope.CONSTRAINTS), Scope.CONSTRAINTS, "constraints");
  }

  /** Checks that the caller may read plans and occupancy at all. */
  public void authorizeReading() {
    requireScope(mayReadAll() || mayOwnPlans(), Scope.PLANS, "this read");
  }

  public void authorizeReading(DecidedPlan plan) {
    if (!mayRead(plan)) {
      throw createAccessRefusal(plan);
    }
  }

  /** Checks that the caller may list the plans of {@code owner}. */
  public void authorizeListing(String owner) {
    authorizeReading();
    if (!mayReadAll() && !owner.equals(operator)) {
      throw createForbidden(
          "operator is \"%.128s\"; the plans of another operator need scope authority or read"
              .formatted(owner));
    }
  }

  public void authorizeReplacing(DecidedPlan target) {
    getReplacementRights().authorizeTarget(target.plan());
  }

  public ReplacementRights getReplacementRights() {
    return isAuthority()
        ? ReplacementRights.ALL
        : new ReplacementRights(
            Objects.requireNonNull(operator),
            mayManageFlights(),
            scopes.contains(Scope.CONSTRAINTS));
  }

  public void authorizeLayoutChange() {
    requireScope(scopes.contains(Scope.CONFIGURATION), Scope.CONFIGURATION, "the layout");
  }

  /** A node's usage shows where all operators fly. */
  public void authorizeReadingUsage() {
    requireScope(mayReadConfiguration(), Scope.READ, "the usage");
  }

  public void authorizeSuspensions() {
    requireScope(
        scopes.contains(Scope.CONFIGURATION), Scope.CONFIGURATION, "a provisional suspension");
  }

  public void authorizeAdministration() {
    requireScope(scopes.contains(Scope.RECOVERY), Scope.RECOVERY, "an operator's statement");
  }

  void requireUnexpired(Instant now) {
    if (!now.isBefore(expiry)) {
      throw new RequestException(ErrorCode.UNAUTHENTICATED, "the token expired at " + expiry);
    }
  }

  private void requireSubject(String owner) {
    if (operator != null && !operator.equals(owner)) {
      throw createForbidden(
          "operator is \"%.128s\", expected the token's subject \"%s\"".formatted(owner, operator));
    }
  }

  private boolean mayOwnPlans() {
    return mayManageFlights() || scopes.contains(Scope.CONSTRAINTS);
  }

  public boolean isOwner(DecidedPlan plan) {
    return PlanCodec.decodeHeader(plan.plan().content()).operator().equals(operator);
  }

  private boolean mayManage(DecidedPlan plan) {
    return mayOwnPlans()
        && isOwner(plan)
        && (mayManageFlights() || !plan.plan().decodePlan().isFlight());
  }

  private RequestException createAccessRefusal(DecidedPlan plan) {
    return createForbidden(
        "plan %s %s"
            .formatted(
                plan.getId(),
                isOwner(plan)
                    ? "is a flight; access needs scope plans"
                    : "belongs to another operator; access needs scope authority"));
  }

  private void requireScope(boolean isGranted, Scope scope, String purpose) {
    if (!isGranted) {
      throw createForbidden(
          "the token has scopes %s, expected scope %s for %s"
              .formatted(
                  scopes.stream().sorted().map(Scope::getApiName).toList(),
                  scope.getApiName(),
                  purpose));
    }
  }

  private static RequestException createForbidden(String message) {
    return new RequestException(ErrorCode.FORBIDDEN, message).toStateIndependent();
  }
}
