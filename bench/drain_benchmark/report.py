"""Statistics and the summary for people."""

import math

from drain_benchmark.cluster import Document
from drain_benchmark.population import Volume

Interval = tuple[int, int]  # Nanoseconds of the monotonic clock.


def summarize_values(values: list[float]) -> Document:
    """Uses nearest-rank percentiles, so p99 is the maximum of fewer than 100 values."""
    ordered = sorted(values)
    percentiles = {"p50": 0.5, "p99": 0.99, "max": 1.0}
    return {"count": len(ordered), **{
        name: round(ordered[math.ceil(fraction * len(ordered)) - 1], 3) if ordered else None
        for name, fraction in percentiles.items()}}


def compute_ratio(numerator: float | None, denominator: float | None) -> float | None:
    return round(numerator / denominator, 3) if numerator is not None and denominator else None


def summarize_latencies(volumes: list[Volume], samples: dict[str, list[list[int]]], before: Interval,
                        during: Interval) -> Document:
    """A request belongs to the interval that contains its intended send time."""
    def compare_intervals(group: list[Volume]) -> Document:
        requests = [request for volume in group for request in samples.get(volume.name, [])]
        summaries = [summarize_values([latency / 1e6 for time, _, latency in requests if start <= time < end])
                     for start, end in (before, during)]
        return {"before": summaries[0], "during": summaries[1],
                "p99_ratio": compute_ratio(summaries[1]["p99"], summaries[0]["p99"])}

    return {"moved": compare_intervals([volume for volume in volumes if volume.is_moved]),
            "unmoved": compare_intervals([volume for volume in volumes if not volume.is_moved]),
            "steady": compare_intervals([volume for volume in volumes if volume.burst_iops == 0]),
            "bursting": compare_intervals([volume for volume in volumes if volume.burst_iops > 0]),
            "generator_delay": summarize_values([delay / 1e6 for requests in samples.values()
                                                 for time, delay, _ in requests if before[0] <= time < during[1]])}


def summarize_interruptions(entries_before: list[Document], entries_after: dict[str, Document]) -> Document:
    """Summarizes, for each volume of `entries_before`, the longest interruption that nodes have recorded since."""
    durations = [[interruption["milliseconds"]
                  for interruption in entries_after.get(entry["name"], {}).get("interruptions", [])
                  if interruption["generation"] > entry["generation"]] for entry in entries_before]
    return {**summarize_values([max(values) for values in durations if values]),
            "unmeasured_count": durations.count([])}


def format_milliseconds(value: float | None) -> str:
    return "no sample" if value is None else f"{value:.1f} ms"


def format_summary(report: Document) -> str:
    population, interruption = report["population"], report["interruption_ms"]
    rows = [("Drain time", f"{report['drain_seconds']:.1f} s for {population['copies_in_rack']} copies, "
                           f"{population['bytes_in_rack'] >> 20} MiB")]
    if report["drain_ratio"] is not None:
        rows.append(("Drain ratio", f"{report['drain_ratio']:.2f} (roofline {report['roofline_seconds']:.1f} s)"))
    rows.append(("Longest interruption", f"median {format_milliseconds(interruption['p50'])}, maximum "
                 f"{format_milliseconds(interruption['max'])}, over {interruption['count']} moved volumes"))
    detached = report["detach_to_attach_ms"]
    rows.append(("Detach to attach", f"median {format_milliseconds(detached['p50'])}, p99 "
                 f"{format_milliseconds(detached['p99'])}, maximum {format_milliseconds(detached['max'])}, over "
                 f"{detached['count']} moved volumes"))
    for group in ("moved", "unmoved"):
        latency = report["tenant_latency_ms"][group]
        rows.append((f"Tenant p99, {group}", f"{format_milliseconds(latency['before']['p99'])} before, "
                                             f"{format_milliseconds(latency['during']['p99'])} during the drain"))
    rows.append(("Tenant errors", str(report["tenant_errors"])))
    rows.append(("After erasing the rack", f"{report['verified_bytes'] >> 20} MiB read back as written, "
                                           f"{report['wrong_blocks']} wrong blocks"))
    rows += [("FAILED", violation) for violation in report["violations"]]
    return "\n".join(["", *(f"{label + ':':25}{text}" for label, text in rows)])
