# shellcheck shell=bash
# Sourced by the scripts in this directory.

# Prints the processors that the JVM will use. nproc obeys OpenMP's variables, and ignores a cgroup's quota.
count_processors() {
  local count cgroup quota period
  count=$(OMP_NUM_THREADS='' OMP_THREAD_LIMIT='' nproc)
  cgroup=$(</proc/self/cgroup)
  if read -r quota period 2>/dev/null <"/sys/fs/cgroup${cgroup##*0::}/cpu.max" && [[ $quota != max ]] &&
    ((quota < count * period)); then
    count=$(((quota + period - 1) / period))
  fi
  echo "$count"
}
