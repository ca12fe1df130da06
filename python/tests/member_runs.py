"""A run with one member, whose trainer is the test's process."""

import torch
from peft import PeftModel
from tiny_models import VOCABULARY_SIZE
from transformers import AutoModelForCausalLM, AutoTokenizer

import sparsemerge

TOKENS = torch.randint(VOCABULARY_SIZE, (4, 24), generator=torch.Generator().manual_seed(0))


def start_run(consortium, model, base_directory, objective="text", calibrate=True, **settings):
    member_directory = consortium.enroll_member("firm")
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    sparsemerge.save_initial_adapter(
        model, tokenizer, consortium.directory / "initial", objective=objective, calibrate=calibrate
    )
    consortium.create_run(consortium.directory / "initial", **settings)
    return member_directory


def load_export(consortium, base_directory, dtype=torch.float32, flags=()):
    base_model = AutoModelForCausalLM.from_pretrained(base_directory, dtype=dtype)
    return PeftModel.from_pretrained(base_model, consortium.export_adapter(*flags), autocast_adapter_dtype=False)


@torch.no_grad()
def compute_loss(model):
    return model.eval()(TOKENS, labels=TOKENS).loss.item()


@torch.no_grad()
def check_equal_logits(model, expected_model):
    """The coordinate map is applied once by PyTorch and once by the export, which round differently."""
    expected = expected_model(TOKENS).logits
    tolerance = max(1e-4, 6 * torch.finfo(model.dtype).eps * expected.abs().max().item())
    torch.testing.assert_close(model.eval()(TOKENS).logits, expected, rtol=0, atol=tolerance)
