package com.nightjar.skyway.server.request;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Function;

/** A view that converts each element on access, so that a large answer is never held twice. */
public final class MappedList<S, T> extends AbstractList<T> {
  private final List<S> source;
  private final Function<S, T> converter;

  public MappedList(List<S> source, Function<S, T> converter) {
    this.source = source;
    this.converter = converter;
  }

  @Override
  public T get(int index) {
    return converter.apply(source.get(index));
  }

  @Override
  public int size() {
    return source.size();
  }
}
