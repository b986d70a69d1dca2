"""Lower bounds on the drain time, from the placement and the link rates."""

import collections
import dataclasses

BALANCING_PASS_COUNT = 300


@dataclasses.dataclass(frozen=True)
class Transfer:
    """One copy that has to move. Either of `holder_links` can send any part of it."""

    holder_links: tuple[str, str]
    byte_count: int


def balance_loads(transfers: list[Transfer], bytes_per_second: dict[str, float]) -> dict[str, float]:
    """Returns the bytes that each link sends, after coordinate descent on the sum of bytes squared over rate."""
    loads: dict[str, float] = collections.defaultdict(float)
    shares = [(0.0, 0.0)] * len(transfers)
    for _ in range(BALANCING_PASS_COUNT):
        for index, transfer in enumerate(transfers):
            first, second = transfer.holder_links
            loads[first] -= shares[index][0]
            loads[second] -= shares[index][1]
            total_rate = bytes_per_second[first] + bytes_per_second[second]
            seconds = (loads[first] + loads[second] + transfer.byte_count) / total_rate
            first_share = min(transfer.byte_count, max(0.0, seconds * bytes_per_second[first] - loads[first]))
            shares[index] = (first_share, transfer.byte_count - first_share)
            loads[first] += shares[index][0]
            loads[second] += shares[index][1]
    return loads


def compute_holder_limit(transfers: list[Transfer], bytes_per_second: dict[str, float]) -> float:
    """Returns the least seconds in which the holders can send `transfers`, with the best split of each.

    Any set of links must itself send the transfers that have both holders in it, and by duality the best split takes
    as long as the worst such set. That set is a prefix of the links in order of their balanced sending time. So the
    result is a lower bound even if the descent has not converged.
    """
    loads = balance_loads(transfers, bytes_per_second)
    links = sorted(loads, key=lambda link: loads[link] / bytes_per_second[link], reverse=True)
    ranks = {link: rank for rank, link in enumerate(links)}
    bytes_by_rank = [0] * len(links)
    for transfer in transfers:
        bytes_by_rank[max(ranks[link] for link in transfer.holder_links)] += transfer.byte_count
    limit = total_bytes = total_rate = 0.0
    for link, byte_count in zip(links, bytes_by_rank):
        total_bytes += byte_count
        total_rate += bytes_per_second[link]
        limit = max(limit, total_bytes / total_rate)
    return limit
