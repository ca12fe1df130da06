"""Settings and devices of a GPU that must change neither a step nor the delivered adapter. A CPU emulates them."""

import contextlib

import pytest
import torch
from member_runs import TOKENS, start_run
from safetensors.torch import load_file
from tiny_models import create_model
from torch.utils._python_dispatch import TorchDispatchMode

import sparsemerge
from sparsemerge.privacy.mechanism import GaussianMechanism
from sparsemerge.training import calibration, second_moments
from sparsemerge.training.layout import AdapterLayout


class TensorFloat32(TorchDispatchMode):
    """Truncates the factors of float32 products to 10 bits."""

    def __torch_dispatch__(self, function, types, arguments=(), options=None):
        if function in (torch.ops.aten.mm.default, torch.ops.aten.addmm.default):
            *summands, left, right = arguments
            if left.dtype == torch.float32:
                arguments = (
                    *summands,
                    *((item.view(torch.int32) & -(2**13)).view(left.dtype) for item in (left, right)),
                )
        return function(*arguments, **(options or {}))


def train_until_result(member, model):
    optimizer = torch.optim.SGD([parameter for parameter in model.parameters() if parameter.requires_grad], 0.05)
    for current_round in member.iterate_rounds(model):
        for _ in current_round.iterate_steps():
            optimizer.zero_grad()
            model(TOKENS, labels=TOKENS).loss.backward()
            optimizer.step()


def check_export(consortium, tensors):
    expected_tensors = load_file(consortium.export_adapter("--last", "--force") / "adapter_model.safetensors")
    assert tensors.keys() == expected_tensors.keys()
    for name, expected in expected_tensors.items():
        torch.testing.assert_close(tensors[name].detach(), expected, rtol=0, atol=1e-5 * expected.abs().max().item())


def test_delivered_weights_equal_the_export_with_tf32(consortium, base_directory):
    model = create_model(base_directory)
    member_directory = start_run(consortium, model, base_directory, rounds=1)
    with sparsemerge.Member(member_directory) as member, TensorFloat32():
        train_until_result(member, model)
    layout = AdapterLayout(model)
    check_export(consortium, member.final_tensors)
    check_export(consortium, dict(zip(layout.names, layout.tensors, strict=True)))


@pytest.mark.filterwarnings("ignore:.*(tie_word_embeddings|save_embedding_layers|fan_in_fan_out)")
def test_16_bit_member_delivers_saved_base_weights_exactly(consortium, base_directory):
    targets = ["c_attn", "lm_head"]
    member_directory = consortium.enroll_member("firm")
    create_model(base_directory, target_modules=targets).save_pretrained(consortium.directory / "initial")
    consortium.create_run(consortium.directory / "initial", rounds=1)
    with sparsemerge.Member(member_directory) as member:
        train_until_result(member, create_model(base_directory, torch.bfloat16, target_modules=targets))
    assert any("base_layer" in name for name in member.final_tensors)
    check_export(consortium, member.final_tensors)


def test_private_gradients_are_summed_without_autocast(monkeypatch):
    einsum, autocast_states = torch.einsum, []

    def record_autocast(*arguments):  # Only CUDA's autocast lowers this function.
        autocast_states.append(torch.is_autocast_enabled("cpu"))
        return einsum(*arguments)

    monkeypatch.setattr(torch, "einsum", record_autocast)
    with torch.autocast("cpu", torch.bfloat16):
        GaussianMechanism([torch.zeros(4, requires_grad=True)]).add_gradients([torch.ones(1, 4)])
    assert autocast_states == [False]


def test_layer_without_a_gradient_in_the_first_step_is_preconditioned_on_its_device(base_directory, monkeypatch):
    for module in (calibration, second_moments):
        monkeypatch.setattr(module, "COORDINATE_FACTOR_COUNT", 4)
    model = create_model(base_directory, init_lora_weights=False)
    tokens = torch.randint(model.config.vocab_size, (64, 32))
    coordinate_map = calibration.calibrate_coordinates(model, AdapterLayout(model), tokens).coordinate_map
    monkeypatch.setattr(torch, "autocast", lambda *_, **__: contextlib.nullcontext())  # This device has none.
    layout = AdapterLayout(model.to("meta"))
    with coordinate_map.attach_to_model(model, layout):
        first = layout.tensors[layout.names.index(next(iter(coordinate_map.preconditioner_factors)))]
        first.grad = torch.zeros_like(first)
        torch.optim.SGD(layout.tensors).step()
    assert {parts[0].device.type for _, parts in coordinate_map._preconditioner._batches} == {"meta"}
