package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.ResponseHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Looks up any number of keys, a bounded number at a time, and stops at the first error. */
final class BatchedLookup<K, V> {
  static final int BATCH_SIZE = 32;

  private final TaskQueue tasks;
  private final List<K> keys;
  private final BiConsumer<K, ResponseHandler<V>> lookUpKey;
  private final ResponseHandler<List<V>> handler;
  private final List<V> values = new ArrayList<>();

  /** {@code handler} gets the values in their order of arrival. */
  BatchedLookup(
      TaskQueue tasks,
      List<K> keys,
      BiConsumer<K, ResponseHandler<V>> lookUpKey,
      ResponseHandler<List<V>> handler) {
    this.tasks = tasks;
    this.keys = keys;
    this.lookUpKey = lookUpKey;
    this.handler = handler;
  }

  void startNextBatch() {
    List<K> batch = keys.subList(values.size(), Math.min(keys.size(), values.size() + BATCH_SIZE));
    if (batch.isEmpty()) {
      handler.onResult(values);
      return;
    }
    ResponseHandler<V> batchHandler =
        ResponseHandlers.createJoiningHandler(batch.size(), this::addValues, handler::onError);
    batch.forEach(key -> lookUpKey.accept(key, batchHandler));
  }

  private void addValues(List<V> batchValues) {
    values.addAll(batchValues);
    if (values.size() == keys.size()) {
      handler.onResult(values);
    } else {
      tasks.addTask(this::startNextBatch);
    }
  }
}
