"""Chooses the dtype in which a model computes, and keeps the trained tensors in float32 regardless."""

import contextlib
import functools
import logging
import re
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch
from torch.nn.utils import parametrize

from sparsemerge.errors import SparsemergeError
from sparsemerge.training.fingerprints import list_quantized_modules
from sparsemerge.training.hardware import supports_bfloat16
from sparsemerge.training.models import list_blocks
from sparsemerge.training.parametrizations import remove_parametrization
from sparsemerge.training.predictions import Predictions, compute_predictions, disable_dropout

logger = logging.getLogger(__name__)

# The KL divergence of bfloat16's predictions from float32's, in nats. It is the expected increase of the loss.
MAXIMUM_DIVERGENCE = 0.01
# A member's own choice of dtype is refused above this. The rounding would also mislead step-size control.
REFUSED_DIVERGENCE = 0.03
TOKENS_PER_PASS = 256


def choose_dtype(model: torch.nn.Module, tokens: torch.Tensor, device: torch.device) -> torch.dtype:
    """Returns bfloat16 if `device` has it in hardware and it preserves the predictions on `tokens`, or else float32."""
    if not supports_bfloat16(device):
        return torch.float32
    divergence = measure_divergence(model, tokens, device)
    if divergence <= MAXIMUM_DIVERGENCE:
        return torch.bfloat16
    logger.info("bfloat16 is not used, because it changes this model's predictions by %.3f nats", divergence)
    return torch.float32


def measure_divergence(model: torch.nn.Module, tokens: torch.Tensor, device: torch.device) -> float:
    """Returns the divergence of the predictions in bfloat16 from those in float32."""
    return _compare_with_float32(model, tokens, device, lambda: _convert_model(model, device, torch.bfloat16))


def check_precision(model: Any, tokens: list[list[int]], autocast_dtype: torch.dtype | None = None) -> None:
    """Refuses 16-bit or TF32 arithmetic that changes the predictions materially, if the model can run in float32."""
    dtype = autocast_dtype or model.dtype
    is_16_bit = dtype in (torch.float16, torch.bfloat16)
    with use_exact_products() as has_rounded_products:
        if not tokens or not (is_16_bit or has_rounded_products):
            return
    devices = {parameter.device for parameter in model.parameters()}
    if list_quantized_modules(model) or len(devices) > 1 or "flash" in str(model.config._attn_implementation):
        return
    autocast = functools.partial(torch.autocast, model.device.type, dtype, enabled=bool(autocast_dtype))
    # Accelerate wraps the outermost forward method in autocast, which would also apply to the float32 pass.
    with torch.autocast(model.device.type, enabled=False):
        divergence = _compare_with_float32(model.get_base_model(), torch.tensor(tokens), model.device, autocast)
    if not divergence <= REFUSED_DIVERGENCE:
        cause = dtype if is_16_bit else "the reduced precision of float32 products"
        raise SparsemergeError(
            f"{cause} changes this model's predictions by {divergence:.3f} nats, more than {REFUSED_DIVERGENCE}, so "
            "it would train another model than the export; use float32, without mixed precision or TF32"
        )


class AutocastMonitor:
    """Applies check_precision to the mixed precision that the training passes use, whoever has enabled it."""

    def __init__(self, model: Any, tokens: list[list[int]]) -> None:
        self._model, self._tokens = model, tokens
        self._used_dtypes: set[torch.dtype] = set()
        self._checked_dtypes: set[torch.dtype] = set()

    def watch_passes(self) -> contextlib.AbstractContextManager[object]:
        """Records the autocast dtype of each forward pass with gradients."""

        def record_dtype(embedding: torch.nn.Module, arguments: object, output: torch.Tensor) -> None:
            if torch.is_grad_enabled() and torch.is_autocast_enabled(output.device.type):
                self._used_dtypes.add(torch.get_autocast_dtype(output.device.type))

        if not self._tokens:
            return contextlib.nullcontext()
        return self._model.get_input_embeddings().register_forward_hook(record_dtype)

    def check_used_dtypes(self) -> None:
        """Checks each recorded dtype once. It must precede a submission, and be called outside a forward pass."""
        for dtype in self._used_dtypes - self._checked_dtypes:
            check_precision(self._model, self._tokens, dtype)
            self._checked_dtypes.add(dtype)


@torch.no_grad()
def predict_in_float32(model: torch.nn.Module, tokens: torch.Tensor, device: torch.device) -> Predictions:
    """Returns the predictions of a model of any dtype, computed in float32 on `device`."""
    with _convert_model(model, device, torch.float32), use_exact_products():
        return compute_predictions(model, tokens)


@contextlib.contextmanager
def use_exact_products() -> Iterator[bool]:
    """Keeps float32 products from rounding their inputs to TF32 or bfloat16, and yields whether they did."""
    with contextlib.ExitStack() as stack:
        backends: list[Any] = [torch.backends.cuda, torch.backends.mkldnn]
        for backend in backends if hasattr(torch.backends, "fp32_precision") else []:
            stack.callback(_restore_precision, backend.matmul, backend.matmul.fp32_precision)
        try:
            if is_rounded := (precision := torch.get_float32_matmul_precision()) != "highest":
                stack.callback(torch.set_float32_matmul_precision, precision)
                torch.set_float32_matmul_precision("highest")
        except RuntimeError:  # The caller has set `fp32_precision`, which PyTorch forbids mixing with that interface.
            is_rounded = True
            for backend in backends:
                backend.matmul.fp32_precision = "ieee"
        yield is_rounded


def _restore_precision(operation: Any, precision: str) -> None:
    """Lets `operation` inherit `precision` if it can, so that the caller's global setting keeps its effect."""
    operation.fp32_precision = "none"
    if operation.fp32_precision != precision:
        operation.fp32_precision = precision


@torch.no_grad()
def _compare_with_float32(
    model: torch.nn.Module, tokens: torch.Tensor, device: torch.device, create_context: Callable[[], Any]
) -> float:
    total = 0.0
    with disable_dropout(model):
        for batch in tokens.split(max(1, TOKENS_PER_PASS // tokens.shape[1])):
            expected = predict_in_float32(model, batch, device)
            with create_context():
                total += expected.compute_divergence(compute_predictions(model, batch)) * len(batch)
    return total / len(tokens)


@contextlib.contextmanager
def _convert_model(model: torch.nn.Module, device: torch.device, dtype: torch.dtype) -> Iterator[None]:
    """Converts one block at a time, so that a 16-bit model never needs the memory of a float32 copy."""
    blocks = list_blocks(model)
    block_parameters = {parameter for block in blocks for parameter in block.parameters()}
    with contextlib.ExitStack() as model_scope, contextlib.ExitStack() as block_scope:

        def convert_block(block: torch.nn.Module, inputs: object) -> None:
            block_scope.enter_context(_convert_tensors(block.parameters(), device, dtype))

        model_scope.enter_context(_convert_tensors(model.buffers(), device, None))
        model_scope.enter_context(_convert_tensors(set(model.parameters()) - block_parameters, device, dtype))
        for cast in (module for module in model.modules() if isinstance(module, _Cast)):
            model_scope.callback(setattr, cast, "dtype", cast.dtype)
            cast.dtype = dtype
        for block in blocks:
            model_scope.enter_context(block.register_forward_pre_hook(convert_block))
            model_scope.enter_context(block.register_forward_hook(lambda *_: block_scope.close()))
        yield


@contextlib.contextmanager
def _convert_tensors(
    tensors: Iterable[torch.Tensor], device: torch.device, dtype: torch.dtype | None
) -> Iterator[None]:
    originals = {tensor: tensor.data for tensor in tensors}
    try:
        for tensor, original in originals.items():
            tensor.data = original.to(device, dtype if tensor.is_floating_point() else None)
        yield
    finally:
        for tensor, original in originals.items():
            tensor.data = original


class _Cast(torch.nn.Module):
    def __init__(self, dtype: torch.dtype) -> None:
        super().__init__()
        self.dtype = dtype

    def forward(self, tensor: torch.Tensor) -> torch.Tensor:
        return tensor.to(self.dtype)


def _restore_names(module: torch.nn.Module, state: dict[str, Any], prefix: str, metadata: object) -> None:
    """Keeps `save_pretrained` working while the casts are registered."""
    for key in list(state):
        state[re.sub(r"parametrizations\.(\w+)\.original$", r"\1", key)] = state.pop(key)


class MasterWeights:
    """Stores a model's 16-bit adapter parameters in float32, where small optimizer steps are not rounded away.

    The Parameter objects stay the same, so an existing optimizer trains them. `adapter_tensors` can include frozen
    weights of the base model, which must hold the run's values exactly too.
    """

    def __init__(self, model: torch.nn.Module, adapter_tensors: Iterable[torch.Tensor]) -> None:
        tensor_ids = set(map(id, adapter_tensors))
        self._entries = [
            (module, name, parameter, parameter.dtype)
            for module_name, module in model.named_modules()
            for name, parameter in module.named_parameters(recurse=False)
            if parameter.requires_grad or id(parameter) in tensor_ids
            if parameter.dtype in (torch.float16, torch.bfloat16)
        ]

    @contextlib.contextmanager
    def store_in_float32(self) -> Iterator[None]:
        """Converts the parameters to float32, and back on exit."""
        for _, _, parameter, _ in self._entries:
            parameter.grad, parameter.data = None, parameter.data.float()
        try:
            yield
        finally:
            for _, _, parameter, dtype in self._entries:
                parameter.grad, parameter.data = None, parameter.data.to(dtype)

    @contextlib.contextmanager
    def cast_on_access(self) -> Iterator[None]:
        """Gives each module its parameter in the original dtype, after any other parametrization."""
        for module, name, _, dtype in self._entries:
            parametrize.register_parametrization(module, name, _Cast(dtype), unsafe=True)
        hooks = [module.register_state_dict_post_hook(_restore_names) for module, *_ in self._entries]
        try:
            yield
        finally:
            for hook in hooks:
                hook.remove()
            for module, name, _, _ in self._entries:
                parametrizations: Any = module.get_submodule(f"parametrizations.{name}")
                if len(parametrizations) > 1:
                    del parametrizations[-1]
                else:
                    remove_parametrization(module, name)
