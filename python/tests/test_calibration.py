import peft
import pytest
import torch
import transformers
from tiny_models import SIZES, VOCABULARY_SIZE, create_model

from sparsemerge.training.adapter_creation import calibrate_model
from sparsemerge.training.calibration_text import create_calibration_tokens
from sparsemerge.training.coordinate_map import CoordinateMap
from sparsemerge.training.examples import encode_public_text
from sparsemerge.training.layout import AdapterLayout
from sparsemerge.training.models import load_tokenizer
from sparsemerge.training.predictions import accepts_text, compute_predictions
from sparsemerge.training.second_moments import SecondMoment

ADAPTER_OPTIONS = {
    "lora": {},
    "large alpha": {"lora_alpha": 800},
    "dora": {"use_dora": True},
    "embedding": {"target_modules": ["wpe", "c_attn", "c_fc"]},
    "whole modules": {"modules_to_save": ["ln_f", "lm_head"]},
}


def whiten_correlated_samples(factor):
    torch.manual_seed(0)
    samples = (torch.randn(4000, 96) + factor * torch.randn(4000, 5) @ torch.randn(5, 96)) * torch.logspace(0, 1, 96)
    moment = SecondMoment(96, 32, samples.device)
    for pass_index in range(3):
        if pass_index:
            moment.start_next_pass()
        for batch in samples.split(300):
            moment.add_samples(batch)
    whitened = moment.compute_whitening().whiten_rows(samples)
    assert whitened.square().mean().item() == pytest.approx(1, rel=0.05)
    return samples, whitened


def test_whitening_equalizes_scales_and_correlated_directions():
    samples, whitened = whiten_correlated_samples(0.6)
    assert torch.linalg.cond(samples) > 25
    assert torch.linalg.cond(whitened) < 2.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="whitening does not equalize very dominant directions")
def test_whitening_equalizes_very_dominant_directions():
    samples, whitened = whiten_correlated_samples(10)
    assert torch.linalg.cond(samples) > 300
    assert torch.linalg.cond(whitened) < 5


@pytest.mark.parametrize("name", ADAPTER_OPTIONS)
@pytest.mark.parametrize("is_trained", [False, True])
def test_calibration_keeps_the_model_and_normalizes_its_sensitivity(base_directory, tmp_path, name, is_trained):
    torch.manual_seed(0)
    model, tokenizer = create_model(base_directory, **ADAPTER_OPTIONS[name]), load_tokenizer(base_directory)
    layout, tokens = AdapterLayout(model), encode_public_text(tokenizer, 64)
    values = layout.get_values() + is_trained * 0.002 * torch.randn(layout.parameter_count)
    layout.load_values(values)
    expected = compute_predictions(model, tokens)

    calibration = calibrate_model(model, tokenizer, 64)
    assert torch.equal(layout.get_values(), values)
    calibration.coordinate_map.write_file(tmp_path / "map")
    coordinate_map = CoordinateMap.read_file(tmp_path / "map", layout)
    vector = coordinate_map.invert_values(layout, calibration.plain_values)
    with coordinate_map.attach_to_model(model, layout):
        step = torch.randn_like(vector)
        parts = (part for _, part in layout.split_values(step))
        coordinate_map.precondition_gradients(dict(zip(layout.names, parts, strict=True)))
        layout.load_values(vector + 0.003 * step / step.std())
        # Half of the curvature's trace, 333, times the variance of the step.
        assert 0.5 < expected.compute_divergence(compute_predictions(model, tokens)) / 0.0015 < 3
        layout.load_values(vector)
        torch.testing.assert_close(compute_predictions(model, tokens).logits, expected.logits, atol=1e-4, rtol=0)
        state = model.state_dict()
        layout.load_values(torch.zeros_like(vector))
        model.load_state_dict(state)
    torch.testing.assert_close(layout.get_values(), calibration.plain_values)
    torch.testing.assert_close(dict(state), dict(model.state_dict()))


@pytest.mark.parametrize("kind", ["encoder-decoder classifier", "multiple choice"])
def test_calibration_supports_heads_that_need_a_special_input(base_directory, kind):
    if kind == "multiple choice":
        base_model = transformers.BertForMultipleChoice(transformers.BertConfig(**SIZES))
    else:
        config = transformers.BartConfig(vocab_size=VOCABULARY_SIZE, d_model=32, encoder_layers=1, decoder_layers=1)
        config.eos_token_id = load_tokenizer(base_directory).eos_token_id
        base_model = transformers.BartForSequenceClassification(config)
    model = peft.get_peft_model(base_model, peft.LoraConfig(target_modules=["value", "v_proj"], task_type="SEQ_CLS"))
    calibration = calibrate_model(model, load_tokenizer(base_directory), 64)
    assert sorted(calibration.coordinate_map.tensor_maps) == AdapterLayout(model).names
    assert calibration.plain_values.isfinite().all()


def test_sampled_text_has_the_distribution_of_the_model(base_directory):
    torch.manual_seed(0)
    model, tokenizer = create_model(base_directory).eval(), load_tokenizer(base_directory)
    model.generation_config.update(do_sample=True, temperature=0.1, top_k=2, penalty_alpha=0.5)
    tokens = create_calibration_tokens(model, tokenizer, 64, 8192, None)
    distribution = torch.distributions.Categorical(logits=model(tokens).logits[:, 32:-1])
    loss = -distribution.log_prob(tokens[:, 33:]).mean().item()
    assert loss == pytest.approx(distribution.entropy().mean().item(), abs=0.1)


def test_calibration_logs_the_progress_of_each_phase(base_directory, monkeypatch, caplog):
    monkeypatch.setattr("sparsemerge.training.progress_log.INTERVAL_SECONDS", 0)
    caplog.set_level("INFO", "sparsemerge")
    calibrate_model(create_model(base_directory, r=16), load_tokenizer(base_directory), 64)
    assert [message[:7] for message in caplog.messages if ": 50%" in message] == ["phase 1", "phase 2", "phase 3"]


def test_a_dual_encoder_does_not_accept_text_alone():
    with torch.device("meta"):
        assert not accepts_text(transformers.CLIPModel(transformers.CLIPConfig()))
