"""Measures the CPU memory of training steps on a random model with the shape of Llama 2 7B and the largest map."""

import argparse
import resource
import time

import torch
from peft import get_peft_model
from throughput import create_coordinate_map
from transformers import AutoModelForCausalLM, LlamaConfig, PreTrainedModel

from sparsemerge.training.attention import replace_attention
from sparsemerge.training.examples import Example
from sparsemerge.training.hardware import configure_allocator
from sparsemerge.training.language_model import LanguageModelTrainer, prepare_model
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.memory import enable_checkpointing, measure_activations
from sparsemerge.training.models import create_lora_config, list_blocks

CPU = torch.device("cpu")
RANK, SEQUENCE_LENGTH, STEP_COUNT = 16, 256, 2


def create_base_model() -> PreTrainedModel:
    """Copies one random tensor into every matrix, because initializing each takes minutes."""
    config = LlamaConfig(use_cache=False)
    with torch.device("meta"):
        model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    replace_attention(model)
    model.to_empty(device=CPU)
    model.model.rotary_emb = type(model.model.rotary_emb)(config)
    values = 0.01 * torch.randn(config.vocab_size * config.hidden_size)
    for parameter in model.parameters():
        if parameter.dim() == 1:
            parameter.data.fill_(1)
        else:
            parameter.data.copy_(values[: parameter.numel()].view_as(parameter))
    return model


def main() -> None:
    """Prints the activations of one sequence, and the time and the peak memory of each step."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batch-size", type=int, default=4)
    parser.add_argument("--gradient-checkpointing", action="store_true")
    arguments = parser.parse_args()
    model = get_peft_model(create_base_model(), create_lora_config(RANK, "CAUSAL_LM"))
    prepare_model(model, CPU, torch.bfloat16)
    configure_allocator()
    if arguments.gradient_checkpointing:
        enable_checkpointing(list_blocks(model))
    trainer, layout = LanguageModelTrainer(model, arguments.batch_size), AdapterLayout(model)
    tokens = torch.randint(model.config.vocab_size, (arguments.batch_size, SEQUENCE_LENGTH + 1))
    print(f"activations of one sequence: {measure_activations(model, tokens[:1, 1:]) / 1e9:.2f} GB")
    with create_coordinate_map(layout).attach_to_model(model, layout):
        for _ in range(STEP_COUNT):
            start_time = time.monotonic()
            trainer.run_step([Example(row, row) for row in tokens.tolist()], 1e-3)
            peak_bytes = 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            print(f"step: {time.monotonic() - start_time:.0f} s, peak memory {peak_bytes / 1e9:.1f} GB")


if __name__ == "__main__":
    main()
