"""A Tallyhall client that signs, retries, moves between nodes, and believes only what the network proves."""

from .client import Tallyhall
from .errors import BadProofError, ForkError, GaveUpError, Load, RefusedError, TallyhallError, UndeterminedError
from .models import Acknowledged, Ended, Event, Final, Open, Question, Receipt, Row, Undetermined
from .openapi import Policy
from .signing import generate_holder, generate_key, pin, question_id, template_digest, terms_digest
from .verifier import Verifier

__all__ = [
    "Acknowledged", "BadProofError", "Ended", "Event", "Final", "ForkError", "GaveUpError", "Load", "Open", "Policy", "Question",
    "Receipt", "RefusedError", "Row", "Tallyhall", "TallyhallError", "Undetermined", "UndeterminedError", "Verifier",
    "generate_holder", "generate_key", "pin", "question_id", "template_digest", "terms_digest",
]  # fmt: skip
