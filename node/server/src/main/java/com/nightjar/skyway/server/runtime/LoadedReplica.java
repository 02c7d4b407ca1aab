package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.WorkerLayout;
import com.nightjar.skyway.replica.sequencer.Sequencer;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replica.worker.Worker;
import com.nightjar.skyway.server.transport.PeerTransport;
import com.nightjar.skyway.storage.CorruptDataException;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.LogListener;
import com.nightjar.skyway.storage.OutdatedStores;
import com.nightjar.skyway.storage.Resources;
import com.nightjar.skyway.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** A replica whose state has been read from its data directory, before any thread drives it. */
record LoadedReplica(
    SystemEnvironment environment,
    Map<Integer, DiskPlanStore> storesByPartition,
    Sequencer sequencer,
    StatusRegistry registry,
    List<Worker> workers,
    SyncProgress syncProgress) {

  /**
   * Loads the state. Corrupt data is moved aside, and the node then recovers from its peers. It
   * keeps an intact log, and so its votes.
   */
  static LoadedReplica load(
      ReplicaConfig config,
      DataDirectory directory,
      RestartRecordFile restartFile,
      PeerTransport transport,
      StoreRepair repair,
      FailureLatch failure)
      throws IOException {
    for (int attempt = 0; ; attempt++) {
      try {
        return readCheckedState(config, directory, restartFile, transport, repair, failure);
      } catch (CorruptDataException corruption) {
        // The first attempt can find a damaged store, and the second a damaged log.
        if (attempt == 2) {
          throw corruption;
        }
        setDataAside(config, directory, corruption);
      }
    }
  }

  private static void setDataAside(
      ReplicaConfig config, DataDirectory directory, CorruptDataException corruption)
      throws IOException {
    if (config.getRegionCount() == 1) {
      throw new IOException(
          corruption.getMessage() + "; no other region has a copy, so run `skyway salvage`",
          corruption);
    }
    Path movedStores =
        OutdatedStores.setCorruptStoresAside(
            directory, config.shardMap().listShardPartitions(config.getShard()), corruption);
    LoggerFactory.getLogger(LoadedReplica.class)
        .atError()
        .addKeyValue("reason", corruption.getMessage())
        .addKeyValue("moved_to", movedStores != null ? movedStores : directory.moveDataAside())
        .log(
            movedStores != null
                ? "a store is corrupt; keeping the log, and copying the plans from a peer"
                : "the data is corrupt; starting as with an empty disk");
  }

  /** Makes the log and the stores durable, once no thread uses them. */
  void closeFiles() throws IOException {
    try (Resources files = new Resources()) {
      files.addResource(environment.getRestartFile());
      storesByPartition.values().forEach(files::addResource);
      files.addResource(environment.getLog());
    }
  }

  /** Reports a failure as corruption if a file is unreadable. */
  private static LoadedReplica readCheckedState(
      ReplicaConfig config,
      DataDirectory directory,
      RestartRecordFile restartFile,
      PeerTransport transport,
      StoreRepair repair,
      FailureLatch failure)
      throws IOException {
    try {
      return readState(config, directory, restartFile, transport, repair, failure);
    } catch (IOException | UncheckedIOException error) {
      try {
        directory.requireReadableState();
      } catch (IOException | UncheckedIOException checkError) {
        error.addSuppressed(checkError);
      }
      throw error;
    }
  }

  private static LoadedReplica readState(
      ReplicaConfig config,
      DataDirectory directory,
      RestartRecordFile restartFile,
      PeerTransport transport,
      StoreRepair repair,
      FailureLatch failure)
      throws IOException {
    int[] partitions = config.shardMap().listShardPartitions(config.getShard());
    long requiredPosition = OutdatedStores.setStoresAside(directory, partitions);
    Map<Integer, DiskPlanStore> stores = new TreeMap<>();
    WriteAheadLog log = null;
    try {
      for (int partition : partitions) {
        stores.put(
            partition,
            directory.openStore(
                partition,
                error ->
                    failure.reportFailure(
                        "cannot write " + directory.getStoreDirectory(partition), error)));
      }
      repair.setStores(stores);
      int workerCount = new WorkerLayout(config).getWorkerCount();
      SystemEnvironment environment =
          new SystemEnvironment(transport, restartFile, config.nodeIndex(), workerCount);
      StatusRegistry registry =
          new StatusRegistry(
              config, environment::getMonotonicMicros, environment.getWallClockMicros());
      List<Worker> workers =
          IntStream.range(0, workerCount)
              .mapToObj(index ->
                  new Worker(
                      config,
                      index,
                      environment,
                      registry,
                      partition -> Objects.requireNonNull(stores.get(partition)),
                      Format1QuarantineGuard::createEngine))
              .toList();
      Sequencer sequencer = new Sequencer(config, environment, registry);
      sequencer.requireStoredPosition(requiredPosition);
      AtomicBoolean isLogEmpty = new AtomicBoolean(true);
      LogObserver observer =
          new LogObserver(directory, new AtomicBoolean(), failure, new SyncProgress());
      List<Future<?>> loads = new ArrayList<>();

      // The block ends when all workers have stopped reading, also after a failure.
      try (ExecutorService threads = createLoadThreads()) {
        workers.forEach(worker -> loads.add(threads.submit(() -> loadWorker(worker))));
        log =
            WriteAheadLog.open(
                directory.getLogDirectory(),
                directory.getLogIdentity(),
                (sequence, record) -> {
                  isLogEmpty.set(false);
                  sequencer.replayRecord(sequence, record);
                },
                observer);
      }

      loads.forEach(LoadedReplica::requireSuccess);
      if (directory.detectLostLog(isLogEmpty.get())
          || directory.hasLogSetAside()
          || requiresLog(stores.values(), config, directory)) {
        sequencer.markDataLost();
      }
      environment.attachLog(log);
      return new LoadedReplica(
          environment, stores, sequencer, registry, workers, observer.syncProgress());
    } catch (IOException | RuntimeException error) {
      repair.setStores(Map.of());
      try (Resources files = new Resources()) {
        stores.values().forEach(files::addResource);
        if (log != null) {
          files.addResource(log);
        }
        throw error;
      }
    }
  }

  /** Returns whether a store has advanced beyond the origin, which takes a group that runs. */
  static boolean requiresLog(
      Collection<DiskPlanStore> stores, ReplicaConfig config, DataDirectory directory) {
    long originPosition =
        Math.max(config.recovery().originPosition(), directory.getRestoredPosition());
    return stores.stream().anyMatch(store -> store.getDurableAppendPosition() > originPosition);
  }

  /** The load's threads yield to other nodes on the machine. */
  private static void loadWorker(Worker worker) {
    LinuxScheduler.markBackground();
    worker.loadState(tasks -> {
      List<Future<?>> loads = new ArrayList<>();
      try (ExecutorService threads = createLoadThreads()) {
        tasks.forEach(task -> loads.add(threads.submit(task)));
      }
      loads.forEach(LoadedReplica::requireSuccess);
    });
  }

  private static ExecutorService createLoadThreads() {
    return Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("load-", 0).factory());
  }

  private static void requireSuccess(Future<?> load) {
    if (load.state() == Future.State.FAILED) {
      throw load.exceptionNow() instanceof RuntimeException exception
          ? exception
          : new IllegalStateException("cannot load the stored plans", load.exceptionNow());
    }
  }

  private record LogObserver(
      DataDirectory directory,
      AtomicBoolean hasSynced,
      FailureLatch failure,
      SyncProgress syncProgress)
      implements LogListener {
    @Override
    public void onSynced(long sequence) {
      try {
        if (!hasSynced.getAndSet(true)) {
          directory.markLogUsed();
        }
        syncProgress.reportSynced(sequence);
      } catch (IOException error) {
        onFailure(error);
      }
    }

    @Override
    public void onFailure(IOException error) {
      failure.reportFailure("cannot write " + directory.getLogDirectory(), error);
    }
  }
}
