"""Decides whether a full pool may refuse a request."""

from promise_check.history import SECTORS_PER_BLOCK, Loss, Request


def get_touched_blocks(request: Request) -> range:
    return range(request.first_sector // SECTORS_PER_BLOCK,
                 -(-request.end_sector // SECTORS_PER_BLOCK))


def may_allocate_block(request: Request, history: list[Request], losses: list[Loss]) -> bool:
    """Whether `request` writes a block that is unwritten, or that a trim or loss may have freed."""
    if request.kind != "write":
        return False
    loss_time = max((loss.end_time for loss in losses if request.volume_name in loss.volume_names
                     and loss.start_time < request.end_time), default=0.0)
    write_times = dict.fromkeys(get_touched_blocks(request), 0.0)
    deletion_times = dict.fromkeys(write_times, loss_time)
    for other in history:
        if other.volume_name != request.volume_name or other.start_time > request.end_time:
            continue
        if other.kind == "trim":
            times, time = deletion_times, other.end_time
        elif other.kind == "write" and other.result == 0 and other.end_time < request.start_time:
            times, time = write_times, other.start_time
        else:
            continue
        for block in filter(get_touched_blocks(other).__contains__, times):
            times[block] = max(times[block], time)
    return any(write_times[block] <= deletion_times[block] for block in write_times)
