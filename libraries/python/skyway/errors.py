"""The failures of a call."""

from typing import Any

from .schema import CheckAnswer, SubmitAnswer


class SkywayError(Exception):
    """A failed call. Unless it is one of the subclasses, the call saved nothing. `code` is the API's error code."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message

    def __reduce__(self) -> tuple[Any, ...]:
        """Unpickles without the constructor, whose parameters differ from `args`."""
        return create_error, (type(self), self.args), self.__dict__


def create_error(error_type: type[SkywayError], arguments: tuple[Any, ...]) -> SkywayError:
    return error_type.__new__(error_type, *arguments)


class OutcomeUnknownError(SkywayError):
    """The plan may be saved. Send the same request again."""

    def __init__(self, cause: str) -> None:
        super().__init__("outcome_unknown", f"the plan may be saved; send the same request again ({cause})")


class InactivePlanError(SkywayError):
    """The plan was admitted earlier and has been replaced, so it holds no airspace."""

    def __init__(self, answer: SubmitAnswer | CheckAnswer) -> None:
        super().__init__("inactive", f"plan {answer['id']} was replaced by {answer['replaced_by']}")
        self.answer = answer
