"""The scenario of 1415: each job writes its own log, which a cleanup deletes when the job ends."""

import os
import time

from recorded_cluster import (
    HOUR,
    MINUTE,
    format_event,
    format_span_id,
    format_trace_id,
    get_current_time,
    get_past_second,
)

JOB_COUNT, FAILURE_INTERVAL = 10, 5


def start_scheduler(cluster):
    start = get_past_second(3 * HOUR)
    for name, service in [("scheduler-1", "scheduler"), ("runner-1", "runner")]:
        cluster.append_lines(
            name, [format_event(start + minute * MINUTE, service, "heartbeat") for minute in range(180)]
        )
    cluster.start_agents()


def run_jobs(cluster, is_control):
    """Each job lasts 5 ms, and creates and deletes a lock file beside its log. With `is_control`, its log is kept."""
    for number in range(JOB_COUNT):
        file_name, trace_id = f"job-{format_span_id(number)}.log", format_trace_id(number)
        cluster.append_lines(
            "scheduler-1", [format_event(get_current_time(), "scheduler", "job dispatched", trace_id=trace_id)]
        )
        cluster.append_lines("runner-1", [str(number)], "job.lock")
        cluster.append_lines(
            "runner-1", [format_event(get_current_time(), "job", "job started", trace_id=trace_id)], file_name
        )
        time.sleep(0.005)
        message = "job finished" if number % FAILURE_INTERVAL else "job aborted"
        cluster.append_lines(
            "runner-1", [format_event(get_current_time(), "job", message, trace_id=trace_id)], file_name
        )
        for name in ["job.lock"] if is_control else ["job.lock", file_name]:
            os.remove(cluster.get_log_path("runner-1", name))
        time.sleep(0.23)
