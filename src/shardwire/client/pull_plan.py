"""The result of `Client.plan_pull`."""

from shardwire.client.display import Displayable, Section, Table, format_bytes
from shardwire.transfer import messages


class PullPlan(Displayable, messages.PullPlan, frozen=True):
    def list_sections(self) -> list[Section]:
        overlaps = [(each.sender, each.receiver, each.start, each.stop) for each in self.schedule]
        # A shortened table must show the nodes that lack memory.
        receivers = sorted(
            self.receivers, key=lambda each: each.required_bytes <= each.available_bytes
        )
        sizes = [
            (
                each.node,
                each.row_count,
                *map(format_bytes, (each.required_bytes, each.available_bytes)),
            )
            for each in receivers
        ]
        largest = ""
        if self.partition_count:
            largest = (
                f"The largest of {self.partition_count:,} partitions has about "
                f"{self.largest_partition_row_count:,} rows "
                f"({format_bytes(self.largest_partition_bytes)}). "
            )
        return [
            Table(["SENDER", "RECEIVER", "START", "STOP"], overlaps),
            Table(["RECEIVER", "ROWS", "REQUIRED", "AVAILABLE"], sizes),
            f"{self.row_count:,} rows, about {format_bytes(self.logical_bytes)} "
            f"({format_bytes(self.stored_bytes)} stored per copy, "
            f"{format_bytes(self.peak_bytes)} in all at the peak). {largest}"
            f"The slice {'fits' if self.fits else 'does not fit'}.",
        ]
