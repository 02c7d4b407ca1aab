package com.nightjar.skyway.server.feed;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest pages of all plans, which the subscribers that keep up share. It polls only while one
 * of them waits. It is thread-safe.
 */
final class FeedTail {
  private static final long POLL_INTERVAL_MILLIS = 25;

  /** An older page is dropped, because its plans may have been replaced since. */
  private static final long MAX_PAGE_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record CachedPage(FeedPage page, long readNanos) {}

  private final Supplier<CompletableFuture<FeedPage>> readCurrentPosition;
  private final LongFunction<CompletableFuture<FeedPage>> readPageAfter;
  private final ArrayDeque<CachedPage> pages = new ArrayDeque<>();
  private @Nullable CompletableFuture<FeedPage> nextPage;

  /** {@code readCurrentPosition} returns an empty page that starts at the replica's position. */
  FeedTail(
      Supplier<CompletableFuture<FeedPage>> readCurrentPosition,
      LongFunction<CompletableFuture<FeedPage>> readPageAfter) {
    this.readCurrentPosition = readCurrentPosition;
    this.readPageAfter = readPageAfter;
  }

  /**
   * Returns the first page that ends above {@code after}, or else the next. It may start above
   * {@code after}.
   */
  synchronized CompletableFuture<FeedPage> readPage(long after) {
    long nowNanos = System.nanoTime();
    while (!pages.isEmpty() && nowNanos - pages.getFirst().readNanos() > MAX_PAGE_AGE_NANOS) {
      pages.removeFirst();
    }
    // Nearly every call is at the end.
    FeedPage firstPage = null;
    for (CachedPage cached : pages.reversed()) {
      if (cached.page().getEnd() <= after) {
        break;
      }
      firstPage = cached.page();
    }
    if (firstPage != null) {
      return CompletableFuture.completedFuture(firstPage);
    }
    if (nextPage == null || nextPage.isDone()) {
      nextPage =
          (pages.isEmpty() ? readCurrentPosition.get() : pollPage(pages.getLast().page()))
              .thenApply(this::addPage);
    }
    return nextPage;
  }

  private CompletableFuture<FeedPage> pollPage(FeedPage previous) {
    return new CompletableFuture<Long>()
        .completeOnTimeout(
            previous.getEnd(), previous.hasMore() ? 0 : POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
        .thenCompose(readPageAfter::apply);
  }

  private synchronized FeedPage addPage(FeedPage page) {
    pages.add(new CachedPage(page, System.nanoTime()));
    return page;
  }
}
