package com.nightjar.skyway.server.scheduling;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.lang.reflect.Field;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that never blocks, and that the steps of one {@link StepTask} run on any thread.
 * Netty's {@code ManualIoEventLoop} cannot change its thread.
 */
public class StepEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  /** One call runs tasks for at most this long. */
  private static final long TASK_TIMEOUT_NANOS = 10_000_000;

  private static final IoHandlerContext NON_BLOCKING_CONTEXT =
      new IoHandlerContext() {
        @Override
        public boolean canBlock() {
          return false;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
          return 0;
        }

        @Override
        public long deadlineNanos() {
          return -1;
        }
      };

  private final Runnable onExternalTask;
  private final IoHandler handler = EpollIoHandler.newFactory().newHandler(this);
  private final Queue<Runnable> tasks = new MpscUnboundedArrayQueue<>(1024);
  private final Promise<@Nullable Void> termination =
      new DefaultPromise<>(GlobalEventExecutor.INSTANCE);

  private volatile @Nullable Thread runningThread;
  private volatile boolean isShuttingDown;
  private volatile boolean isShutdown;

  /** {@code onExternalTask} runs after a task is queued from outside the loop's own steps. */
  public StepEventLoop(Runnable onExternalTask) {
    this.onExternalTask = onExternalTask;
    handler.initialize();
  }

  /** Gives the loop to the calling thread until {@link #exitLoop}. */
  public final void enterLoop() {
    runningThread = Thread.currentThread();
  }

  public final void exitLoop() {
    runningThread = null;
  }

  /** Handles the sockets that are ready, and returns their count. */
  public final int pollSockets() {
    return handler.run(NON_BLOCKING_CONTEXT);
  }

  /** Runs the queued and the due tasks. */
  public final void runTasks() {
    fetchFromScheduledTaskQueue(tasks);
    long startNanos = System.nanoTime();
    while (tasks.poll() instanceof Runnable task) {
      safeExecute(task);
      if (System.nanoTime() - startNanos > TASK_TIMEOUT_NANOS) {
        return;
      }
    }
  }

  /** Closes the sockets, and terminates the loop. */
  public final void closeLoop() {
    isShuttingDown = true;
    runTasks();
    handler.prepareToDestroy();
    do {
      cancelScheduledTasks();
      runTasks();
    } while (hasTasks());
    isShutdown = true;
    while (hasTasks()) {
      runTasks();
    }
    handler.destroy();
    termination.setSuccess(null);
  }

  final boolean isRunning() {
    return runningThread != null;
  }

  final boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Returns the time until the next scheduled task, or {@code maxNanos} if that is less. */
  final long computeTimerDelayNanos(long maxNanos) {
    return Math.min(maxNanos, delayNanos(ticker().nanoTime(), maxNanos));
  }

  /** Returns a descriptor that is readable while a socket is ready. Netty has no accessor. */
  final int getEpollDescriptor() {
    try {
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return ((FileDescriptor) field.get(handler)).intValue();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("Netty's EpollIoHandler has no field epollFd", exception);
    }
  }

  @Override
  public final void execute(Runnable task) {
    if (isShutdown) {
      throw new RejectedExecutionException("the event loop has terminated");
    }
    tasks.add(task);
    if (!inEventLoop()) {
      onExternalTask.run();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A thread is equal only to itself.
  public final boolean inEventLoop(Thread thread) {
    return thread == runningThread;
  }

  @Override
  public final Future<IoRegistration> register(IoHandle handle) {
    Promise<IoRegistration> promise = newPromise();
    if (inEventLoop()) {
      registerHandle(handle, promise);
    } else {
      execute(() -> registerHandle(handle, promise));
    }
    return promise;
  }

  @Override
  @SuppressWarnings("deprecation") // Netty's bootstraps call it.
  public final ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation") // See above.
  public final ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation") // See above.
  public final ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public final boolean isCompatible(Class<? extends IoHandle> handleType) {
    return handler.isCompatible(handleType);
  }

  @Override
  public final boolean isIoType(Class<? extends IoHandler> handlerType) {
    return handlerType.isInstance(handler);
  }

  @Override
  public final StepEventLoop next() {
    return this;
  }

  @Override
  public final @Nullable IoEventLoopGroup parent() {
    return null;
  }

  /** Asks the loop's task to call {@link #closeLoop}, without a quiet period. */
  @Override
  public final Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    isShuttingDown = true;
    onExternalTask.run();
    return termination;
  }

  @Override
  @SuppressWarnings("deprecation") // ExecutorService requires it.
  public final void shutdown() {
    var _ = shutdownGracefully();
  }

  @Override
  public final boolean isShuttingDown() {
    return isShuttingDown;
  }

  @Override
  public final boolean isShutdown() {
    return isShutdown;
  }

  @Override
  public final boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public final Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public final boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }

  private void registerHandle(IoHandle handle, Promise<IoRegistration> promise) {
    try {
      if (isShuttingDown) {
        throw new RejectedExecutionException("the event loop is shutting down");
      }
      promise.setSuccess(handler.register(handle));
    } catch (Exception exception) {
      promise.setFailure(exception);
    }
  }
}
