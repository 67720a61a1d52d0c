# The scheduler of check and run-scenarios, which source this file. It needs taskset.

mapfile -t free_cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done)
total_core_count=${#free_cores[@]}
declare -A cores_by_process=()
failed_count=0

# start_job NAME CORE_COUNT COMMAND... runs COMMAND in the background on cores of its own, once that many are free, or all.
# The output goes to $output_directory/NAME.log. The caller defines `print_verdict NAME EXIT_STATUS SECONDS`.
start_job() {
  local name=$1 core_count=$(($2 < total_core_count ? $2 : total_core_count))
  shift 2
  while ((${#free_cores[@]} < core_count)); do wait_for_job; done
  local cores="${free_cores[*]:0:core_count}"
  free_cores=("${free_cores[@]:core_count}")
  (
    start=$SECONDS status=0
    taskset --cpu-list "${cores// /,}" "$@" >"$output_directory/$name.log" 2>&1 </dev/null || status=$?
    print_verdict "$name" "$status" $((SECONDS - start))
    exit "$status"
  ) &
  cores_by_process[$!]=$cores
}

# wait_for_job polls, because `wait -n` misses a job that has already exited.
wait_for_job() {
  local process cores
  while true; do
    for process in "${!cores_by_process[@]}"; do
      kill -0 "$process" 2>/dev/null && continue
      wait "$process" || failed_count=$((failed_count + 1))
      read -ra cores <<<"${cores_by_process[$process]}"
      free_cores+=("${cores[@]}")
      unset "cores_by_process[$process]"
      return
    done
    sleep 0.2
  done
}

# finish_jobs waits for all jobs, and fails if any has failed.
finish_jobs() {
  while ((${#cores_by_process[@]} > 0)); do wait_for_job; done
  echo "$failed_count failed in $SECONDS s. The output is in $output_directory"
  ((failed_count == 0))
}
