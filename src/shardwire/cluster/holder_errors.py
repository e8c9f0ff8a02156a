"""The one rule by which the errors of an object's holders become the caller's error."""

from collections.abc import Iterable, Mapping

from shardwire.errors import DataUnavailableError, OverloadedError


def choose_error_type(errors: Iterable[Exception]) -> type[DataUnavailableError]:
    """An overloaded holder may have the object, so the caller must retry.

    The result is never NodeUnreachableError, which would accuse the node that reports it.
    """
    is_overloaded = any(isinstance(error, OverloadedError) for error in errors)
    return OverloadedError if is_overloaded else DataUnavailableError


def describe_errors(errors: Mapping[int, Exception]) -> str:
    causes = (
        str(error) if f"node {node} " in str(error) else f"node {node}: {error}"
        for node, error in errors.items()
    )
    return "; ".join(causes) or "none of its holders is available"


def combine_holder_errors(
    errors: Mapping[int, Exception], subject: str = ""
) -> DataUnavailableError:
    """Return the error of a call that each node in `errors` has failed."""
    message = ": ".join(filter(None, (subject, describe_errors(errors))))
    return choose_error_type(errors.values())(message)
