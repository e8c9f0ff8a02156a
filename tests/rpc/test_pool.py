import os
from unittest.mock import Mock

from shardwire.rpc import pool as pool_module
from shardwire.rpc.pool import ConnectionPool, IdleConnections
from tests.rpc.servers import wait_until


def test_most_recent_connections_outlast_the_surplus():
    closed = []
    idle = IdleConnections(closed.append)
    for connection in range(4):
        idle.add("address", connection, now=0)
    idle.close_expired(now=pool_module.SURPLUS_IDLE_TIMEOUT_SECONDS)
    assert closed == [0, 1]
    assert idle.pop("address") == 3
    idle.close_expired(now=pool_module.RETAINED_IDLE_TIMEOUT_SECONDS)
    assert closed == [0, 1, 2]


def test_pool_expires_connections_in_the_background(monkeypatch):
    monkeypatch.setattr(pool_module, "RETAINED_IDLE_TIMEOUT_SECONDS", 0.05)
    monkeypatch.setattr(pool_module, "EXPIRY_INTERVAL_SECONDS", 0.01)
    closed = []
    pool = ConnectionPool(closed.append)
    pool.release("address", "connection")
    wait_until(lambda: closed == ["connection"])
    assert pool.acquire("address") is None


def test_release_succeeds_if_the_expiry_thread_cannot_start(monkeypatch, close_after_test):
    start_thread = Mock(side_effect=[RuntimeError("can't start new thread"), None])
    monkeypatch.setattr(pool_module, "start_thread", start_thread)
    pool = close_after_test(ConnectionPool(lambda connection: None))
    for connection in range(3):
        pool.release("address", connection)
    assert [pool.acquire("address") for _ in range(3)] == [2, 1, 0]
    assert start_thread.call_count == 2


def test_unreferenced_pool_closes_its_connections():
    closed = []
    ConnectionPool(closed.append).release("address", "connection")
    assert closed == ["connection"]


def test_forked_process_does_not_reuse_pooled_connections(monkeypatch, close_after_test):
    pool = close_after_test(ConnectionPool(lambda connection: None))
    pool.release("address", "connection")
    monkeypatch.setattr(os, "getpid", lambda: -1)
    assert pool.acquire("address") is None
