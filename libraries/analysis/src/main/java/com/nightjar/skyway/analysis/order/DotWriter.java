package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.PlanId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats a {@link PartialOrder} for Graphviz. Plans are boxes and hyperedges are diamonds. */
public final class DotWriter {
  /** The digits of an id that a label shows: the end of its content hash. */
  private static final int LABEL_DIGIT_COUNT = 8;

  private DotWriter() {}

  public static String formatOrder(PartialOrder order) {
    StringBuilder output = new StringBuilder("digraph partial_order {\n");
    output.append("  rankdir=LR;\n  node [shape=box, style=filled, fontname=monospace];\n");
    Set<PlanId> declaredIds = new HashSet<>();
    for (PartialOrder.Mark mark : order.plans()) {
      String color =
          switch (mark.status()) {
            case ADMITTED -> "palegreen";
            case EXCLUDED -> "lightpink";
            case QUARANTINED -> "khaki";
          };
      declaredIds.add(mark.id());
      output.append(formatPlan(mark.id(), mark.status().getApiName(), color));
    }
    for (PartialOrder.Hyperedge hyperedge : order.hyperedges()) {
      String name = "conflict-" + hyperedge.excluded();
      output.append(
          "  \"%s\" [shape=diamond, fillcolor=white, label=\"%s\"];\n"
              .formatted(name, formatLabel(hyperedge.conflict())));
      List<PlanId> members = new ArrayList<>(hyperedge.conflict().core());
      members.add(hyperedge.excluded());
      for (PlanId member : members) {
        if (declaredIds.add(member)) {
          output.append(formatPlan(member, "earlier", "lightgray"));
        }
        output.append("  \"%s\" -> \"%s\" [dir=none, style=dotted];\n".formatted(member, name));
      }
    }
    for (PartialOrder.Edge edge : order.edges()) {
      output.append(
          "  \"%s\" -> \"%s\" [label=\"%s\"];\n"
              .formatted(edge.from(), edge.to(), edge.reason().name().toLowerCase(Locale.ROOT)));
    }
    return output.append("}\n").toString();
  }

  private static String formatPlan(PlanId id, String caption, String color) {
    String text = id.toString();
    return "  \"%s\" [label=\"%s\\n%s\", fillcolor=%s];\n"
        .formatted(id, text.substring(text.length() - LABEL_DIGIT_COUNT), caption, color);
  }

  private static String formatLabel(ConflictAnswer conflict) {
    return Stream.of(
            conflict.rule().getApiName(),
            conflict.cell(),
            conflict.layer() == null ? null : "layer " + conflict.layer(),
            conflict.network(),
            conflict.slotStart())
        .filter(Objects::nonNull)
        .map(value -> value.toString().replace("\\", "\\\\").replace("\"", "\\\""))
        .collect(Collectors.joining("\\n"));
  }
}
