"""Loads a causal language model for training, and runs its training steps and evaluations. It needs no cluster."""

import argparse
import contextlib
import dataclasses
import importlib.util
import itertools
import logging
from collections.abc import Iterator, Sequence

import torch
from peft import PeftConfig, PeftModel
from torch.nn.utils import parametrize
from transformers import BitsAndBytesConfig, PreTrainedTokenizerBase

from sparsemerge.errors import SparsemergeError
from sparsemerge.training import processes
from sparsemerge.training.cross_entropy import sum_cross_entropy
from sparsemerge.training.examples import Example, collate_examples, encode_public_text
from sparsemerge.training.factor_cache import FactorCache
from sparsemerge.training.gradient_check import check_gradient_error
from sparsemerge.training.hardware import choose_device, configure_allocator, limit_threads
from sparsemerge.training.kernels import (
    fuse_activations,
    fuse_linear_layers,
    fuse_normalizations,
    list_fused_factors,
    use_reference_kernels,
)
from sparsemerge.training.memory import enable_checkpointing, fit_passes
from sparsemerge.training.models import (
    check_sequence_length,
    get_position_limit,
    list_blocks,
    load_model,
    load_tokenizer,
)
from sparsemerge.training.precision import choose_dtype
from sparsemerge.training.quantization_check import check_quantization
from sparsemerge.training.settings import TrainerSettings
from sparsemerge.training.step_size import ROUND_ADAM_BETAS

logger = logging.getLogger(__name__)

# More tokens in one pass need more memory, and do not make a core faster.
PASS_TOKENS_PER_THREAD = 256
# The gradients of more passes than this are summed in float32.
MAXIMUM_16_BIT_SUMMANDS = 4
# Each distinct sequence length makes the CPU libraries generate new kernels.
LENGTH_MULTIPLE = 16
GRADIENT_CHECK_TOKEN_COUNT = 128


@dataclasses.dataclass(frozen=True)
class ModelOptions:
    """A member's own choices of how to load the run's model. The flags of `sparsemerge-train` describe them."""

    base_model: str | None = None
    device: str = "auto"
    precision: str = "auto"
    load_in_4bit: bool = False
    gradient_checkpointing: bool = False

    @classmethod
    def from_arguments(cls, arguments: argparse.Namespace) -> "ModelOptions":
        """Returns the options of a parsed command line."""
        return cls(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(cls)})


class LanguageModelTrainer:
    """Trains the model's trainable parameters with AdamW on the mean loss of the predicted tokens.

    One forward pass takes at most `batch_size` examples. Under torchrun, every process makes the same calls with its
    own examples.
    """

    def __init__(self, model: PeftModel, batch_size: int | None = None) -> None:
        self.model = model
        self.batch_size = batch_size
        self.parameters = [parameter for parameter in model.parameters() if parameter.requires_grad]
        self.device = self.parameters[0].device
        self.optimizer = torch.optim.AdamW(self.parameters, betas=ROUND_ADAM_BETAS, weight_decay=0, fused=True)
        self.uses_fast_kernels = True
        self._factor_cache = FactorCache(list_fused_factors(model))
        self._dtype = model.get_input_embeddings().weight.dtype
        self._position_limit = get_position_limit(model)

    def run_step(self, examples: Sequence[Example], learning_rate: float) -> torch.Tensor:
        """Applies one optimizer step, and returns the loss before it."""
        loss = self.compute_gradients(examples)
        self.optimizer.param_groups[0]["lr"] = learning_rate
        self.optimizer.step()
        self.optimizer.zero_grad()
        return loss

    def compute_gradients(self, examples: Sequence[Example]) -> torch.Tensor:
        """Sets the gradients of the mean loss over the examples of all processes, and returns that loss."""
        target_count = processes.sum_number(sum(example.count_targets() for example in examples))
        loss = self.accumulate_gradients(examples, 1 / target_count)
        processes.sum_gradients(self.parameters, loss)
        return loss

    def accumulate_gradients(self, examples: Sequence[Example], scale: float) -> torch.Tensor:
        """Adds the gradients of `scale` times the summed loss in this process, and returns that product."""
        passes = list(self._iterate_passes(examples))
        total = torch.zeros((), device=self.device)
        dtype = self._dtype if len(passes) <= MAXIMUM_16_BIT_SUMMANDS else torch.float32
        with self._select_kernels(dtype):
            for inputs, targets in passes:
                total += self._run_pass(inputs, targets, scale)
        return total

    def check_gradients(self, tokenizer: PreTrainedTokenizerBase, sequence_length: int) -> float:
        """Returns the relative error of the fast kernels' gradients on public text, and disables them if it is large.

        It covers the attention, the fused and packed layers, and the factor cache.
        """
        tokens = encode_public_text(tokenizer, min(sequence_length, GRADIENT_CHECK_TOKEN_COUNT))[0].tolist()
        # While lora_B is 0, so is the gradient of lora_A. Their norms differ, so they are compared separately.
        is_zero = torch.stack([parameter.any() for parameter in self.parameters]).logical_not().cpu()
        zero_parameters = list(itertools.compress(self.parameters, is_zero))
        for parameter in zero_parameters:
            parameter.data.normal_(std=1e-6)
        gradients = []
        for self.uses_fast_kernels in (False, True):
            self.accumulate_gradients([Example(tokens, tokens)], 1)
            gradients.append([torch.zeros_like(item) if item.grad is None else item.grad for item in self.parameters])
            self.optimizer.zero_grad()
        for parameter in zero_parameters:
            parameter.data.zero_()
        pairs = zip(*gradients, strict=True)
        norms = torch.stack([torch.stack([actual.dist(expected), expected.norm()]) for expected, actual in pairs]).cpu()
        differences, sizes = torch.stack([norms[is_zero].norm(dim=0), norms[~is_zero].norm(dim=0)], 1)
        error = (differences / sizes.clamp(min=torch.finfo().tiny)).max().item()
        self.uses_fast_kernels = check_gradient_error(error, self._dtype)
        return error

    @torch.no_grad()
    def compute_mean_loss(self, examples: Sequence[Example]) -> float:
        """Returns the mean loss over the examples of all processes."""
        with self._select_kernels(self._dtype), parametrize.cached():
            total = float(sum(self._run_pass(*tensors, 1).double() for tensors in self._iterate_passes(examples)))
        return processes.sum_number(total) / processes.sum_number(sum(item.count_targets() for item in examples))

    def _select_kernels(self, dtype: torch.dtype) -> contextlib.AbstractContextManager[None]:
        return self._factor_cache.cache_factors(dtype) if self.uses_fast_kernels else use_reference_kernels(self.model)

    def _iterate_passes(self, examples: Sequence[Example]) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields the inputs and targets of each forward pass. Examples of similar length share one."""
        remaining = sorted(examples, key=lambda example: -len(example.input_ids))
        while remaining:
            length = len(remaining[0].input_ids) - 1
            length = min(length + -length % LENGTH_MULTIPLE, self._position_limit)
            count = self.batch_size or len(remaining)
            if self.device.type == "cpu":
                count = min(count, max(1, PASS_TOKENS_PER_THREAD * torch.get_num_threads() // length))
            yield collate_examples(remaining[:count], length)
            del remaining[:count]

    def _run_pass(self, inputs: torch.Tensor, targets: torch.Tensor, scale: float) -> torch.Tensor:
        """Returns `scale` times the summed loss, and adds its gradients unless they are disabled."""
        # A blocking copy would wait until the GPU has finished the previous pass.
        inputs, targets = (tensor.to(self.device, non_blocking=True) for tensor in (inputs, targets))
        return sum_cross_entropy(self.model(input_ids=inputs).logits.flatten(0, 1), targets.flatten(), scale)


def load_trainer(
    config: PeftConfig, settings: TrainerSettings, options: ModelOptions
) -> tuple[LanguageModelTrainer, PreTrainedTokenizerBase]:
    """Loads the base model and the tokenizer of `config`, and adds a newly initialized adapter."""
    if config.task_type != "CAUSAL_LM":
        raise SparsemergeError(f"the run's task_type is {config.task_type}, expected CAUSAL_LM; use sparsemerge.train")
    if options.load_in_4bit and not importlib.util.find_spec("bitsandbytes"):
        raise SparsemergeError("--load-in-4bit needs the package bitsandbytes; run `pip install bitsandbytes`")
    base_model, device = options.base_model or config.base_model_name_or_path, choose_device(options.device)
    limit_threads()
    logger.info("loading %s", base_model)
    tokenizer = load_tokenizer(base_model, config.revision)
    model = load_model(base_model, config, dtype="auto")
    check_sequence_length(model, settings.sequence_length)
    tokens = encode_public_text(tokenizer, settings.sequence_length)
    dtype = choose_dtype(model, tokens, device) if options.precision == "auto" else getattr(torch, options.precision)
    if options.load_in_4bit:
        del model
        quantization = BitsAndBytesConfig(load_in_4bit=True, bnb_4bit_quant_type="nf4", bnb_4bit_compute_dtype=dtype)
        placement = {"dtype": dtype, "device_map": {"": device}, "quantization_config": quantization}
        model = load_model(base_model, config, **placement)
        check_quantization(model, tokens[:1], base_model, config.revision, "omit --load-in-4bit")
        fuse_linear_layers(model)
    else:
        prepare_model(model, device, dtype)
    fuse_activations(model)
    if device.type != "cpu":
        fuse_normalizations(model)
    if options.gradient_checkpointing:
        if not (blocks := list_blocks(model)):
            raise SparsemergeError(f"{model.config.model_type} models do not support --gradient-checkpointing")
        enable_checkpointing(blocks)
    configure_allocator()
    name = torch.cuda.get_device_name() if device.type == "cuda" else f"{torch.get_num_threads()} CPU threads"
    logger.info("computing in %s on %s", str(dtype).removeprefix("torch."), name)
    trainer = LanguageModelTrainer(model, settings.batch_size)
    if device.type == "cpu":
        sequence = tokens[:1, torch.arange(settings.sequence_length) % tokens.shape[1]]
        trainer.batch_size = fit_passes(model, sequence, settings.batch_size)
    trainer.check_gradients(tokenizer, settings.sequence_length)
    return trainer, tokenizer


def prepare_model(model: PeftModel, device: torch.device, dtype: torch.dtype) -> None:
    """Fuses the linear layers of a model that has its checkpoint's dtype, and makes it compute in `dtype`."""
    checkpoint_dtype, fused_weights = model.get_input_embeddings().weight.dtype, fuse_linear_layers(model)
    # Converting a 16-bit weight at each use costs a CPU a few percent of the time, and halves its memory.
    unconverted = set(fused_weights) if device.type == "cpu" and dtype == torch.float32 else set()
    unconverted.discard(model.get_input_embeddings().weight)  # A tied head is fused, but a lookup does not convert.
    for name, parameter in model.named_parameters():
        if parameter.dtype == checkpoint_dtype and parameter not in unconverted and "lora_" not in name:
            parameter.data = parameter.data.to(device, dtype)
    model.to(device)
