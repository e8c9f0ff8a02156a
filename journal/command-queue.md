# One admission queue

## Problem

Commands passed a gate for each class, with three minimum limits, an adaptive limit, a burst timer
and a gate for overdue commands. Pulls passed three pacers, with size classes, expiring slots and
bypass rules. Most of those rules repaired a delay that an earlier one had caused (EC1, EC2, GA1, DC1,
TL7, TL8).

## Decision

`rpc/command_queue.py` has the three rules. Workers report each statement's CPU time, which sets the
weight of its shape's next commands. A pull has the highest weight, from its count until a receiver
first reports.
