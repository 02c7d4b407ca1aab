package com.nightjar.skyway.server.request;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.security.Caller;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What every call knows about its request.
 *
 * @param session the session token, or {@link Positions#ORIGIN}
 * @param executor runs the short steps that follow the replica's answer, which must not run on the
 *     replica's thread. It rejects no task
 * @param account pays for the request in every queue and budget. An operator has one for its urgent
 *     requests, and one for the others. Only the name of the latter has no NUL
 * @param arrivalNanos the {@link System#nanoTime} at which the request arrived
 * @param responseLease holds the memory of the answer, and is closed once that is sent or the
 *     client has left. It is null for work without a client
 * @param isResent whether the request states that a salvage has lost its plan
 * @param write is null unless the request is a {@link WriteCall}
 */
public record RequestContext(
    Caller caller,
    long session,
    Executor executor,
    Consistency consistency,
    String account,
    long arrivalNanos,
    BufferBudget.@Nullable Lease responseLease,
    boolean isResent,
    @Nullable WriteAttempt write) {

  /**
   * The share of an urgent account or flow, relative to an ordinary one. With a strict priority,
   * one operator's flood of clearances could stop all new flights.
   */
  public static final int URGENT_WEIGHT = 16;

  private static final String URGENT_PREFIX = "\0urgent ";

  /** Creates the context of a read that starts now. A write needs {@link #createStep}. */
  public RequestContext(
      Caller caller, long session, Executor executor, Consistency consistency, String account) {
    this(
        caller,
        session,
        executor,
        consistency,
        account,
        System.nanoTime(),
        null,
        /* isResent= */ false,
        null);
  }

  /** Creates the context of a write that has no client. */
  public RequestContext(Caller caller, long session, Executor executor, long arrivalNanos) {
    this(
        caller,
        session,
        executor,
        arrivalNanos,
        null,
        new WriteAttempt(RequestDeadline.ofArrival(arrivalNanos)));
  }

  public RequestContext(
      Caller caller,
      long session,
      Executor executor,
      long arrivalNanos,
      BufferBudget.@Nullable Lease responseLease,
      @Nullable WriteAttempt write) {
    this(
        caller,
        session,
        executor,
        Consistency.DEFAULT,
        getAccount(caller),
        arrivalNanos,
        responseLease,
        /* isResent= */ false,
        write);
  }

  public static String getAccount(Caller caller) {
    return Objects.requireNonNullElse(caller.operator(), "").replace('\0', ' ');
  }

  static String getUrgentAccount(String account) {
    return URGENT_PREFIX + account;
  }

  static boolean isUrgentAccount(String account) {
    return account.startsWith(URGENT_PREFIX);
  }

  /** Returns an account that has its own queue for {@code purpose}, and the request's urgency. */
  public String getSubaccount(String purpose) {
    return account + "\0" + purpose;
  }

  public boolean isUrgent() {
    return isUrgentAccount(account);
  }

  /** Moves the request to the urgent or the ordinary account of its operator. */
  public RequestContext withUrgency(boolean isUrgent) {
    return isUrgent == isUrgent()
        ? this
        : new RequestContext(
            caller,
            session,
            executor,
            consistency,
            isUrgent ? getUrgentAccount(account) : account.substring(URGENT_PREFIX.length()),
            arrivalNanos,
            responseLease,
            isResent,
            write);
  }

  public RequestContext withConsistency(Consistency newConsistency) {
    return new RequestContext(
        caller,
        session,
        executor,
        newConsistency,
        account,
        arrivalNanos,
        responseLease,
        isResent,
        write);
  }

  public RequestContext withResent(boolean newIsResent) {
    return newIsResent == isResent
        ? this
        : new RequestContext(
            caller,
            session,
            executor,
            consistency,
            account,
            arrivalNanos,
            responseLease,
            newIsResent,
            write);
  }

  public RequestContext withSession(long newSession) {
    return new RequestContext(
        caller,
        newSession,
        executor,
        consistency,
        account,
        arrivalNanos,
        responseLease,
        isResent,
        write);
  }

  /**
   * Returns the context of a step of this request whose waits count from now, and which is no part
   * of its answer. The step keeps the request's deadline.
   */
  public RequestContext createStep(Caller newCaller, long newSession, Executor newExecutor) {
    return new RequestContext(
        newCaller,
        newSession,
        newExecutor,
        Consistency.DEFAULT,
        account,
        System.nanoTime(),
        null,
        isResent,
        write);
  }

  /** Returns the context of one item of a batch, which may be refused while others are saved. */
  public RequestContext createItem() {
    return new RequestContext(
        caller,
        session,
        executor,
        consistency,
        account,
        arrivalNanos,
        responseLease,
        isResent,
        requireWrite().createItem());
  }

  public WriteAttempt requireWrite() {
    return Objects.requireNonNull(write, "the context belongs to no WriteCall");
  }

  /** Returns what is left of {@code waitMillis}, counted from the request's arrival. */
  public long getRemainingMillis(long waitMillis) {
    return Math.max(
        0, waitMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos));
  }

  /** States that the answer now holds {@code byteCount}, or raises {@link RequestException}. */
  public void reserveResponse(long byteCount) {
    if (responseLease != null && byteCount > BufferBudget.MAX_SMALL_BYTES) {
      responseLease.reserveResponse(account, byteCount);
    }
  }

  /** Ends a request whose client has left. */
  public void requireClient() {
    if (responseLease != null) {
      responseLease.requireOpen();
    }
  }

  /** Ends a request whose client has left or has lost its access. */
  public void requireOpen() {
    requireClient();
    caller.accessCheck().run();
  }

  public ReadBound getBound() {
    return new ReadBound(
        session,
        consistency == Consistency.LATEST ? ReadBound.Mode.LATEST : ReadBound.Mode.AT_LEAST);
  }

  /** Precedes an answer that reports a plan as active or absent. */
  public void requireCurrent(boolean isStale) {
    if (isStale && consistency != Consistency.LOCAL) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "the node has lost touch with a majority, or a plan that concerns the read stays undecided, so its plans may be out of date; ask another region, or pass consistency=local");
    }
  }

  public static long parseSession(String fieldName, @Nullable String token) {
    return token == null || token.isEmpty()
        ? Positions.ORIGIN
        : Positions.parsePosition(fieldName, token);
  }
}
