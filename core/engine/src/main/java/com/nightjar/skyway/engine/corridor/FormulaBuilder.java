package com.nightjar.skyway.engine.corridor;

import com.nightjar.skyway.model.Airspace;
import java.util.ArrayList;
import java.util.List;

/** Splits clauses into components with a union-find, in linear time. It reuses its buffers. */
public final class FormulaBuilder {
  /** A network, and the size of the largest component that is solved in it. */
  public record Network(int index, int maxLinkedCorridors) {}

  private static final int NO_COMPONENT = -1;
  private static final int STEPS_PER_CORRIDOR = 8;

  // The flags of a corridor.
  private static final int IS_LINKED = 1;
  private static final int IS_OPEN = 1 << 1;
  private static final int IS_CLOSED = 1 << 2;

  private final SearchCache cache = new SearchCache();
  private final CorridorSet corridors = new CorridorSet();

  // By index in that set. Only a root has the index of its component.
  private final int[] flags = new int[Airspace.MAX_NETWORK_CORRIDOR_COUNT];
  private final int[] parents = new int[Airspace.MAX_NETWORK_CORRIDOR_COUNT];
  private final int[] componentIndexes = new int[Airspace.MAX_NETWORK_CORRIDOR_COUNT];
  private final int[] variables = new int[Airspace.MAX_NETWORK_CORRIDOR_COUNT];

  /** Returns the components that contain a corridor of the first {@code ownCount} clauses. */
  public Formula buildFormula(
      Network network, List<Clause> clauses, int ownCount, WorkBudget budget) {
    corridors.removeAll();
    int ownCorridorCount = 0;
    for (int index = 0; index < clauses.size(); index++) {
      addClause(clauses.get(index));
      ownCorridorCount = index < ownCount ? corridors.getSize() : ownCorridorCount;
      budget.addSteps((long) STEPS_PER_CORRIDOR * clauses.get(index).corridors().length);
    }
    List<Component> components = createComponents(network.index(), ownCorridorCount);
    boolean isMonotonic = true;
    for (int index = 0; index < components.size(); index++) {
      Component component = components.get(index);
      if (component.getCorridorCount() > network.maxLinkedCorridors()) {
        component.setResult(Result.OVER_LIMIT);
      } else if (component.getCorridorCount() > PackedClauses.VARIABLE_COUNT) {
        component.setResult(LargeComponents.solveComponent(network, component, clauses));
      }
      isMonotonic &= component.getResult() == Result.UNKNOWN;
    }
    for (int index = 0; index < clauses.size(); index++) {
      if (clauses.get(index).isChoice()) {
        packChoice(clauses.get(index), components);
      }
    }
    return new Formula(components, isMonotonic);
  }

  SearchCache getCache() {
    return cache;
  }

  private void addClause(Clause clause) {
    int valueFlag = clause.isClosure() ? IS_CLOSED : IS_OPEN;
    int clauseFlags = clause.isChoice() ? IS_LINKED : valueFlag;
    int root = findRoot(addCorridor(clause.corridors()[0]));
    for (int corridor : clause.corridors()) {
      int index = addCorridor(corridor);
      flags[index] |= clauseFlags;
      if (clause.isChoice()) {
        parents[findRoot(index)] = root;
      }
    }
  }

  /** An unlinked corridor gets a component only if it is contradicted. */
  private List<Component> createComponents(int networkIndex, int ownCorridorCount) {
    List<Component> components = new ArrayList<>(2);
    for (int index = 0; index < corridors.getSize(); index++) {
      int root = findRoot(index);
      boolean isOpen = (flags[index] & IS_OPEN) != 0;
      boolean isClosed = (flags[index] & IS_CLOSED) != 0;
      if (componentIndexes[root] == NO_COMPONENT
          && index < ownCorridorCount
          && ((flags[index] & IS_LINKED) != 0 || (isOpen && isClosed))) {
        componentIndexes[root] = components.size();
        components.add(new Component(cache, networkIndex));
      }
      if (componentIndexes[root] != NO_COMPONENT) {
        variables[index] =
            components
                .get(componentIndexes[root])
                .addCorridor(corridors.getCorridor(index), isOpen, isClosed);
      }
    }
    return components;
  }

  private void packChoice(Clause clause, List<Component> components) {
    int index = componentIndexes[findRoot(corridors.getIndex(clause.corridors()[0]))];
    if (index != NO_COMPONENT && components.get(index).getResult() == Result.UNKNOWN) {
      int mask = 0;
      for (int corridor : clause.corridors()) {
        mask |= 1 << variables[corridors.getIndex(corridor)];
      }
      components
          .get(index)
          .addClause(PackedClauses.packClause(mask, clause.isClosure(), clause.atLeast()));
    }
  }

  private int addCorridor(int corridor) {
    int newIndex = corridors.getSize();
    int index = corridors.addCorridor(corridor);
    if (index == newIndex) {
      flags[index] = 0;
      parents[index] = index;
      componentIndexes[index] = NO_COMPONENT;
    }
    return index;
  }

  private int findRoot(int index) {
    int root = index;
    while (parents[root] != root) {
      parents[root] = parents[parents[root]];
      root = parents[root];
    }
    return root;
  }
}
