//! Requests and responses as plain values, and the handlers that turn the one into the other.

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderMap, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};

use crate::Api;
use crate::failure::Result;
use crate::host::Task;

/// A body, which may still be on its way.
pub type Payload = UnsyncBoxBody<Bytes, Box<dyn std::error::Error + Send + Sync>>;
pub type Request = http::Request<Payload>;
pub type Response = http::Response<Payload>;

pub fn payload(bytes: impl Into<Bytes>) -> Payload {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub trait IntoResponse {
    fn into_response(self) -> Response;
}

impl IntoResponse for Response {
    fn into_response(self) -> Response {
        self
    }
}

impl IntoResponse for StatusCode {
    fn into_response(self) -> Response {
        let mut response = Response::default();
        *response.status_mut() = self;
        response
    }
}

impl<T: IntoResponse> IntoResponse for Result<T> {
    fn into_response(self) -> Response {
        self.map_or_else(IntoResponse::into_response, T::into_response)
    }
}

/// An argument of a handler.
pub(crate) trait FromRequestParts: Sized + Send {
    fn from_request_parts(parts: &mut Parts, api: &Api) -> impl Future<Output = Result<Self>> + Send;
}

impl FromRequestParts for Api {
    async fn from_request_parts(_: &mut Parts, api: &Api) -> Result<Self> {
        Ok(api.clone())
    }
}

impl FromRequestParts for HeaderMap {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        Ok(parts.headers.clone())
    }
}

impl FromRequestParts for Parts {
    async fn from_request_parts(parts: &mut Parts, _: &Api) -> Result<Self> {
        Ok(parts.clone())
    }
}

/// An async function whose `Arguments` all come from the request, in their order.
pub(crate) trait Handler<Arguments>: Copy + Send + Sync + 'static {
    fn call(self, api: Api, parts: Parts) -> Task<Result<Response>>;
}

macro_rules! handler {
    ($($argument:ident),*) => {
        impl<F, Answer, Body, $($argument),*> Handler<($($argument,)*)> for F
        where
            F: Fn($($argument),*) -> Answer + Copy + Send + Sync + 'static,
            Answer: Future<Output = Result<Body>> + Send,
            Body: IntoResponse,
            $($argument: FromRequestParts,)*
        {
            fn call(self, api: Api, mut parts: Parts) -> Task<Result<Response>> {
                Box::pin(async move {
                    let answer = self($($argument::from_request_parts(&mut parts, &api).await?),*);
                    answer.await.map(Body::into_response)
                })
            }
        }
    };
}

handler!(A);
handler!(A, B);
handler!(A, B, C);
handler!(A, B, C, D);
handler!(A, B, C, D, E);
handler!(A, B, C, D, E, G);
