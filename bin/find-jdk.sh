# shellcheck shell=bash
# Sourced by the scripts in this directory. Exports JAVA_HOME as a JDK 25, or exits.

is_jdk_25() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"25[.\"] ]]
}

find_jdk() {
  local java_on_path candidate
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'MESSAGE'
skyway: found no JDK 25 in JAVA_HOME, on PATH or under /usr/lib/jvm.
Install one (https://adoptium.net/temurin/releases/?version=25, or your system's
openjdk-25-jdk package) and, if it is in another directory, set JAVA_HOME to it.
MESSAGE
  exit 1
}

find_jdk
