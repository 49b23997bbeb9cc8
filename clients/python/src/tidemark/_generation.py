"""Keeps a run of a transaction from mixing rows from before and after a recovery, which may have dropped writes."""

from dataclasses import dataclass

from ._errors import TidemarkError
from ._types import ReadResult


@dataclass(slots=True)
class RunGeneration:
    """The cluster generation of the reads of one run."""

    generation: int | None = None
    error: TidemarkError | None = None
    next_generation: int = 0
    """The higher of the two generations of error, or zero."""

    def check_result(self, result: ReadResult) -> ReadResult:
        """Returns result, unless an earlier one had another generation."""
        if self.generation is None:
            self.generation = result._generation
        elif result._generation is not None and result._generation != self.generation:
            self.next_generation = max(self.generation, result._generation)
            message = f"the transaction has read in cluster generations {self.generation} and {result._generation}"
            self.error = TidemarkError("history_collected", f"{message}; start it again")
            raise self.error
        return result
