package com.nightjar.skyway.model;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** What one {@link ConfigurationChange} changes. */
public sealed interface ConfigurationEdit
    permits LayoutEdit,
        RuleEdit,
        OperatorSettings,
        TokenKeySet,
        TokenIssuers,
        RetentionEdit,
        DamagedZones,
        HandoverAnnouncement,
        VersionEdit {
  /** The kinds of edits. The ordinals are stored. */
  @SuppressWarnings("ImmutableEnumChecker") // The readers have no state.
  enum Kind {
    AIRSPACE(RuleEdit.class, RuleEdit::readFrom),
    OPERATOR(OperatorSettings.class, OperatorSettings::readFrom),
    TOKEN_KEYS(TokenKeySet.class, TokenKeySet::readFrom),
    TOKEN_ISSUERS(TokenIssuers.class, TokenIssuers::readFrom),
    RETENTION(RetentionEdit.class, RetentionEdit::readFrom),
    LAYOUT(LayoutEdit.class, LayoutEdit::readFrom),
    DAMAGED_ZONES(DamagedZones.class, DamagedZones::readFrom),
    HANDOVER_ANNOUNCEMENT(HandoverAnnouncement.class, HandoverAnnouncement::readFrom),
    CLUSTER_VERSION(VersionEdit.class, VersionEdit::readFrom);

    public static final List<Kind> ALL = List.of(values());

    private final Class<? extends ConfigurationEdit> type;
    private final Function<BinaryReader, ConfigurationEdit> readEdit;

    Kind(
        Class<? extends ConfigurationEdit> type,
        Function<BinaryReader, ConfigurationEdit> readEdit) {
      this.type = type;
      this.readEdit = readEdit;
    }

    public static Kind of(ConfigurationEdit edit) {
      return ALL.stream().filter(kind -> kind.type.isInstance(edit)).findFirst().orElseThrow();
    }

    public Class<? extends ConfigurationEdit> getType() {
      return type;
    }

    public String getApiName() {
      return name().toLowerCase(Locale.ROOT);
    }

    ConfigurationEdit readEdit(BinaryReader reader) {
      return readEdit.apply(reader);
    }
  }

  void writeTo(BinaryWriter writer);

  /** Raises {@link RequestException} for a field that is invalid whatever the plans are. */
  void validateEdit(Airspace airspace);

  /**
   * Returns whether a request of {@code operator} that was authorized before may now be refused.
   */
  default boolean mayWithdrawAccess(String operator) {
    return this instanceof TokenKeySet
        || this instanceof TokenIssuers
        || (this instanceof OperatorSettings settings
            && settings.operator().equals(operator)
            && (settings.suspended() || settings.tokensRevokedBefore() != null));
  }

  /** Returns whether every key and issuer that {@code configuration} trusts stays trusted. */
  default boolean onlyAddsTrust(Configuration configuration) {
    return false;
  }
}
