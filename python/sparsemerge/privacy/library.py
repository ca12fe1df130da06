"""Imports Opacus without letting its call of logging.basicConfig configure the program's log."""

import logging

logging.root.addHandler(_placeholder := logging.NullHandler())
try:
    from opacus.accountants.analysis import rdp
    from opacus.optimizers import DPOptimizer
finally:
    logging.root.removeHandler(_placeholder)

__all__ = ["DPOptimizer", "rdp"]
