"""JO19: the buffers of all users together are bounded, and one user cannot take them all."""

from contextlib import ExitStack, suppress

import pytest

from shardwire import limits
from shardwire.errors import InsufficientMemoryError, OverloadedError
from shardwire.rpc.admission import CallerBudget, PayloadBudget
from shardwire.rpc.endpoint import Access, Caller

MIB = 1 << 20
USERS = [Caller(Access.USER, f"user{index}") for index in range(50)]


def test_requests_of_many_users_share_one_bound():
    budget = CallerBudget("request", 256 * MIB)
    for _ in range(2):
        counts = dict.fromkeys(USERS, 0)
        with ExitStack() as reservations:
            for user in USERS:
                with suppress(OverloadedError):
                    while True:
                        reservations.enter_context(budget.reserve_bytes(user, MIB))
                        counts[user] += 1
            reservations.enter_context(budget.reserve_bytes(USERS[-1], 1000))
        assert sum(counts.values()) == 512
        assert list(counts.values())[:3] == [256, 128, 64]


@pytest.mark.parametrize("unused_bytes", [0, 1 << 30])
def test_payloads_exceed_the_unused_store_budget_by_a_fixed_amount(unused_bytes):
    budget = PayloadBudget(lambda: unused_bytes)
    user_bytes = unused_bytes + limits.MAX_EXCESS_PAYLOAD_BYTES_PER_USER
    budget.check_size(user_bytes)
    with pytest.raises(InsufficientMemoryError):
        budget.check_size(user_bytes + 1)

    budget.acquire(USERS[0], user_bytes)
    with pytest.raises(OverloadedError):
        budget.acquire(USERS[0], 1)
    budget.acquire(USERS[1], unused_bytes + limits.MAX_EXCESS_PAYLOAD_BYTES - user_bytes)
    with pytest.raises(OverloadedError):
        budget.acquire(USERS[2], 1)
    budget.acquire(Caller(Access.NODE, "lab"), MIB)
    budget.release(USERS[0], user_bytes)
    budget.acquire(USERS[2], user_bytes - MIB)
